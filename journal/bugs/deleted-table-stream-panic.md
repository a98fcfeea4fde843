# Reading a deleted table's stream stopped API nodes

Found by a model testing the store.

**Symptom.** A consumer read the stream of a deleted table. Within 40 s, every API node that it used exited with a nil dereference.

**Cause.** A node removes a deleted table's lag series about every 30 s, and the next GetRecords creates it again from zero. The status monitor subtracted the larger counts of an earlier sample, got an empty histogram, and dereferenced its missing quantile.

**Fix.** A count that has fallen is a reset, and the monitor uses a quantile only if there is one. The other uses of quantiles and of removable series already allowed for both. A reading of the status collector, the stream read-ahead, the split planner, the load exchange and the file reloader found no similar dereference.

**Test.** None remains: the status [no longer reads that series](status-misreports-consumers.md).

**Cost.** None.
