# After a clock correction, the latest restorable time lacked acknowledged writes

**Found by** a model testing the backup, as a regression of [the clock rule](short-clock-step-restores-later-data.md).

**How it showed.** A clock that was 30 s ahead was corrected. `LatestRestorableDateTime` stayed at the moment before the step, which was then in the future. A restore to it succeeded with 1 of 11 acknowledged items, and the status was healthy.

**Cause.** A second became ambiguous only once the clock had reached it again. Until then it named the state of its first pass.

**Fix.** The cluster's windows end at the last second for which the chain has recorded every pass. That covers the calls, `lamina backup restore-table` and the status. The status warns while no restore can name the present.

**Test.** `TestNoTimeFromBeforeAClockCorrectionIsTheLatest`, and `TestRandomClockStepsNeverRestoreAWrongState`, which checks the rule against a model after seeded steps. `TestOperatorRestoreRefusesTheLatestTimeInAGap` named a second that was an hour in the store's future. It now requires that refusal, and corrects the clock first.

**Cost.** While a clock is wrongly behind, a restore cannot name the seconds that it is behind by. They return when it is corrected, except those that it has passed again.

**Limits.** Until the clock has caught up, `LatestRestorableDateTime` is the last second before the repeated ones, so it is as old as the step is long. `lamina restore --time` and `lamina backup list` read only the location, and still accept a second above the cluster's last clock time: refusing it would leave no time to name after a cluster was lost with a slow clock. `TestOfflineRestoreRefusesASecondAboveTheLostClustersClock` shows it, and is expected to fail.

**Closed** by [one cluster time](../cluster-time.md), which replaced the mechanism and the tests above. Its test is the case "the cluster is lost before its clock has caught up" of `TestBackwardClockStepsRepeatNoSecond`.
