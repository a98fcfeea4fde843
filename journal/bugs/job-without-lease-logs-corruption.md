# A job without its lease logged corruption

Found in the logs of a history check, after a partition of an API node during a table restore. No data or result was affected.

**Symptom.** The node logged "a backup, restore or export failed ... stored data is corrupt: a chunk is missing", although another node had completed the restore. Deleting a backup in progress could log the same.

**Cause.** The end of an operation clears the list of its chunk files. A job that had lost its lease then read an empty list, and found no chunk. Its transaction that records the failure was refused, but it had logged before that.

**Fix.** The line is logged inside that transaction, after the check of the lease.

**Test.** `TestJobThatLostItsLeaseLogsNoFailure`.
