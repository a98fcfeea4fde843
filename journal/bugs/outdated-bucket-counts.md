# An outdated descriptor hid the entries of an intact index

Found by a model testing the operator's tools.

**Symptom.** After `lamina accept-outdated` set the catalog back, a Query of a hot index value returned a fraction of its items, and `lamina verify` printed OK.

**Cause.** The descriptor had the value's earlier bucket count, so reads skipped the later buckets.

**Fix.** After a reversion of ranges, and at each later start, every API node finds the values in the buckets above the first, and raises the counts to cover them.

**Cost.** Each API node asks the leader for the incarnations once a second. A recount takes one read for each index, and one for each bucket of a hot value. Until it ends, from about a second after the command, a Query can still omit entries.

**Test.** `TestIndexKeepsItsEntriesAfterItsBucketCountsAreReverted`.
