# A restore inside a merged log file misjudged which sequence numbers it kept

**Found by** a model testing the fixes of stream positions.

**Symptom.** The feed refused an export's number from before the restored second, and `fraudcheck` exited at each start. After a second restore to a later second of the same file, the number in the feed's error skipped the 20 payments that it added.

**Cause.** The undone versions started at the view's version, which for a merged file is that file's start.

**Fix.** They start at the first stream row that the restore lacks, whose key has its version. No earlier position has seen anything undone, so an idle reader's number is kept too. The search ends with the next log file. If that is damaged, they start after the last restored row.

**Cost.** The restore reads the stream rows of its last log file twice more, and those of the next file.

**Test.** `TestRestoresInsideAMergedLogFileKeepExactlyTheirSequenceNumbers` and `TestBoundarySeparatesTheWritesOfEverySecond`.
