# Small clock steps made the times between them unrestorable

**Found by** a model testing the backup, as a regression of [the clock rule](short-clock-step-restores-later-data.md).

**How it showed.** After 44 steps back of under a second, 12 of the intervals between them were refused, with no warning. By the code, one step an hour would have left 32 of 840 hours.

**Cause.** A chain recorded 32 intervals of repeated seconds, and beyond that joined the nearest two.

**Fix.** It records 4,096, which allows a step every 13 minutes for 35 days. They are stored as differences, and a stored point omits them. Expired intervals are now joined and not dropped, since a corrected clock can lower the horizon again.

**Test.** `TestSmallClockStepsCostOnlyTheirOwnSeconds` in `test/backup`, `TestPeriodicClockStepsCostOnlyTheirOwnSeconds` in `internal/backup/archive`.

**Cost.** Each recorded step adds about 7 bytes to the checkpoint and the coordinator's state, which are written every second.

**What remained in 0.3.0.** Above 4,096 steps within the retention, the nearest are still joined, and the status warns. That causes refusals, never a wrong state. Starting a new chain instead was rejected, because the latest writes would be unprotected until its snapshot is complete. Removing the limit needs the repeats in rows and files of their own, which was not tried. `TestClockStepsAboveTheLimitCostOnlyTheirOwnSeconds` is its expected failure.

**Closed** by [one cluster time](../cluster-time.md), which replaced the mechanism and the tests above. Its test is the case "the clock steps back repeatedly" of `TestBackwardClockStepsRepeatNoSecond`.
