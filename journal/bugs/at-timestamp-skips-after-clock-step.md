# `AT_TIMESTAMP` skipped records after the clock stepped back

**Found by** a review of the design, with a test on the reference store.

**Symptom.** The store's clock was 30 s ahead and was corrected. A consumer that resumed at the time of a record got 5 of 35 records on the reference store, and 7 of 35 on the built-in one, with no error.

**Cause.** The iterator's binary search assumes that records' times are sorted to within 5 s. They followed the clock backward.

**Fix.** The [cluster time](../cluster-time.md) never decreases. After `lamina clock reset`, or a step back that release 0.3.0 recorded, the search takes the spans between the resets in order. A step of the time also aborts the writes in flight, which would carry the earlier time past it.

**Tests.** `TestAtTimestampSkipsNoRecordAfterABackwardClockStep` in `test/backup`, and `TestNoTransactionCommitsAcrossAStepOfTheClusterTime`.
