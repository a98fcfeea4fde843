# A node whose flushes failed was not replaced

**Found by** a model [reviewing placement](../audit-0.3.0.md#further-reviews-of-placement).

**Symptom.** A node whose flushes always failed was replaced after 15 minutes instead of 2, or never.

**Cause.** Each reopening of its database restarted the delay, and each replay of the same versions counted as progress.

**Fix.** A reopened database counts as usable only once it has flushed, and a repeated replay is no progress.

**Tests.** `TestNodeWhoseFlushesAlwaysFailIsReplacedAfterTheShortDelay`, `TestRepeatedReplayWithoutAFlushIsNoProgress`, `TestReplicaThatCannotFlushIsEvictedWithoutASpareNode`.
