# `AT_TIMESTAMP` skipped records after a restore of a cluster whose time had been ahead

**Found by** a model reviewing the [cluster time](../cluster-time.md), before its release.

**Symptom.** The source's clock was 30 s ahead. After `lamina restore`, an iterator at the time of its first record returned 0 of 13 records if the source had been reset, and 0 of 3 if it had not.

**Cause.** An iterator needs every point at which the times of a stream start anew. Only the sequencer listed the resets, and a backup does not hold its state. A restore is such a point too, since the new cluster takes its time from its own clocks.

**Fix.** The backup copies the resets into the catalog when it starts a chain, and a restore adds one if it lowers the time. Iterators use both lists. Starting the new cluster at the source's time was rejected: after a large jump it would refuse writes.

**What remains.** A backup of 0.3.0 or earlier has no such rows, so after its restore an iterator does not know of the source's backward steps.

**Test.** `TestAtTimestampSkipsNoRecordAfterRestoringAClusterThatWasAhead` in `test/backup`.
