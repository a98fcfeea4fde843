# A restore dropped the tokens that its source had retained

**Found by** a model testing the operator's tools.

**How it showed.** After slow clocks, a forced recovery and `lamina restore`, a retry that was under a minute old charged twice.

**Cause.** The recovery had expired the token's bucket by store time, and only the list of retained buckets kept it. The backup lacked that list, and the restore tested only store time.

**Fix.** The backup has the list, and the restore moves each record that a lookup in the source would have found.

**Cost.** One row. A backup of an earlier release lacks it, and behaves as before.

**Test.** `TestRestoreKeepsTheTokensThatAForcedRecoveryRetained` in `test/backup`.
