# Two restores could still accept each other's iterators

**Found by** a model testing [an earlier fix](iterator-survives-second-restore.md).

**Symptom.** If the restoring machine's clock was behind the source's, an iterator of one restore skipped 30 records on a second. An iterator of a stream that was created after one restore read another stream on the second.

**Cause.** A negative elapsed time counted as 0, so both restores started at one version. The cache of stream descriptors compared the stream's id and table, but not its label.

**Fix.** The first version uses the absolute difference of the two times, and the cache compares the label.

**Tests.** `second_restore_test.go` in `test/backup`.
