# `AT_TIMESTAMP` missed the writes after a reset to before an export

**Found by** a model reviewing the [export's boundary](../export-boundary.md), before its release.

**Symptom.** Export at T while the cluster time is a minute ahead, reset the time or restore the cluster, and write. An iterator at T returned 0 of the 3 writes, and the export had none of them.

**Cause.** The iterator started at the first record from 6 s before T. The later writes have earlier times, so a shard skipped them unless it had a record near T.

**Fix.** If the table has an export of T or later, and a reset within the retained shards has repeated T, the iterator starts no later than at that reset.

**What remains.** An export of T's second pass gets the same start, and so repeats records.

**An export after the restored second.** A restored cluster did not know of it, and its iterator returned 0 of 3 writes too. If the restored second is ahead of the new cluster's time, the restore now assumes an export of that second for each table with a recovery setting. The test has that case.

**Test.** `TestAtTimestampContinuesAnExportWhoseSecondIsRepeated` in `test/backup`.
