# An export at T and `AT_TIMESTAMP` T missed writes

**Found by** a model loading a warehouse: 2, 3 and 33 payments were in neither, with no error.

**Cause.** An export ends at a commit time. A stream record has the time of its evaluation, up to 5 s earlier, and `AT_TIMESTAMP` compared that. An export also rounds its time down, and the iterator did not. The manifest had no sequence number, so a consumer that started earlier could not drop the repeats.

**Fix.** [export-boundary.md](../export-boundary.md) has the design and the measurements.

**A second fault.** A merged log file whose `EndTime` was the requested second counted as wholly part of that second's state. It can end inside the second, if that has several files. The rows were right, but the view's version was too high, and a restore uses that version to decide which tokens a table has. The version now stops before such a file. This was found by reading, and never seen in a restore.

**Tests.** `TestExportAndStreamHaveEachWriteOnce` and the others of `test/backup/export_stream_test.go`; `TestBoundarySeparatesTheWritesOfEverySecond` in `internal/backup/archive`.
