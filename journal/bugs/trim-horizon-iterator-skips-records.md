# A `TRIM_HORIZON` iterator skipped trimmed records after it had caught up

**Found by** a model testing the documented limits.

**Symptom.** With a retention of 3 s, an iterator that had returned an empty page later returned 1 of 11 records and no error.

**Cause.** It followed the horizon until its first record.

**Fix.** An empty page fixes its position. `AT_TIMESTAMP` still starts at the oldest retained record.

**Cost.** None.

**Test.** `TestTrimHorizonIteratorThatHasCaughtUpReportsTrimming`.
