# Seconds that recurred while the store was down restored their first pass

**Found by** a model testing the operator's tools.

**How it showed.** A clock that was 30 or 70 s ahead was corrected, and the store nodes were restarted with 10 s of downtime before it had caught up. Each second of that downtime restored 1 of 11 acknowledged items, without an error.

**Cause.** A repeat was recorded only for the second after each step, and a store that is down has no steps. Versions pause then, so the downtime looked like a jump forward, which passes no second.

**Fix.** The sequencer marks the first order record of each leader. The seconds before such a record, or in a pause of one leader, are repeats if this chain or an earlier one has passed them. At first that meant every second up to an earlier chain's end, so one start with a clock a year ahead excluded all later downtimes, as a model reviewing the fix showed.

**Tests.** In `test/backup`: `TestStartWithAFastClockLeavesALaterDowntimeRestorable`, `TestSecondThatRecursWhileTheStoreIsDownIsNotRestoredFromItsFirstPass`, `TestUnsavedClockStepAndOutageLeaveNoRepeatedSecondRestorable` and `TestSlowClockThatIsCorrectedInARestartLeavesTheEarlierTimesRestorable`.

**Cost.** A slow clock that is corrected during a restart looks the same, so up to an hour after its last wrong time is refused. One optional member each in the coordinator's state and in a response of the sequencer, and 8 bytes of memory for each retained order record.

**What remained in 0.3.0.** Only the first hour of an outage counts as a pass. Otherwise one start with a clock of 1970, corrected in a restart, would exclude the whole backup. So a clock that was over an hour ahead, followed by an outage of over an hour, still leaves first passes restorable. `TestSecondThatRecursLateInAnOutageIsRefused` is expected to fail. Nothing shows what a clock did if it was set back while the store was down.

**Closed** by [one cluster time](../cluster-time.md), which replaced the mechanism and the tests above. Its test is the case "a long outage follows the correction" of `TestBackwardClockStepsRepeatNoSecond`.
