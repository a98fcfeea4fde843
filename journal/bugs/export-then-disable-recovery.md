# `AT_TIMESTAMP` missed writes once recovery was disabled after the export

**Found by** a model reviewing the [export's boundary](../export-boundary.md), before its release.

**Symptom.** Enable point-in-time recovery, export at T, disable it, and read the stream from T. 12 of 20 writes that were in flight at T were in neither, with no error. The manifest's number was exact.

**Cause.** The iterator started at the export's commit only if the table could be exported *now*.

**Fix.** An export records its time in the descriptors of the table's streams, and an iterator at that time or an earlier one starts as on a table with recovery. Doing so for every table was rejected, because it would return up to 6 s of earlier records to consumers that never export.

**Test.** `TestStreamContinuesAnExportAfterALaterEvent` in `test/backup`. Its other cases passed before: a deletion of the table, a forced recovery, two kinds of clock reset and a restore of the cluster.
