# A jump forward made repeated seconds restorable until they were saved

**Found by** the seeded test of [the clock rule](short-clock-step-restores-later-data.md), whose model had been relaxed to allow it, and a model reviewing that change.

**How it showed.** The clock was behind, passed some seconds again, and jumped forward. Until the round with those passes was saved, the cluster restored the seconds with the state of their first pass. That lasts a second or two, or as long as an outage of the location.

**Cause.** The status inferred the clock's past from its present time, which the jump had changed. If the step back was unsaved too, the stored state showed neither step.

**Fix.** While the log is ahead of the clock, each round stores the clock's own second, and the windows end there. A restore or export that names a second also reads the unsaved steps from the store's log. If one of them is in the preceding second, the call waits until that is saved, and the second is then refused.

**Tests.** `TestJumpForwardMakesNoRepeatedSecondRestorableBeforeItIsSaved` and `TestSecondThatRecursBetweenTwoUnsavedClockStepsIsRefused` in `test/backup`, and the seeded test, which allows no repeated second.

**Cost.** Such a call reads the order records since the last round: those of about a second, or of up to five minutes while the location is down. If that takes too long, it gets a retryable error.

**Steps in a gap.** If both steps were in a gap, after the store had trimmed that part of its log, no record of them existed, and the first pass stayed restorable. A downtime or a forced recovery hid a step back in the same way. The status, which read only the stored state, also listed a second between two unsaved steps.

The sequencer's replicated state now has the last 64 jumps of its wall time: back by over 100 ms, or forward by over 5 s. They outlast the log, a restart and a forced recovery. If the clock has been behind, a new chain computes from them which seconds it passed in the gap, and starts with those as repeats. The status, `DescribeContinuousBackups` and a call that names a second do the same for the unsaved time. Each of them makes one more call to the leader. The protocol has one more method, and the sequencer's snapshot two optional members.

The tests are in `test/backup/clock_jumps_test.go`. `TestWrongClockInAGapCostsNoSecondThatItDidNotPass` guards against needless refusals. `TestSnapshotRetainsTheLastClockJumps` is in `internal/store/sequencer`.

**What remained in 0.3.0.** A step is forgotten if 64 more jumps or downtimes follow it in the same gap. Every snapshot contains the list, so it needs a bound. Treating a full list as a pass of every second would refuse the whole backup. `TestSecondThatRecursBeforeManyClockJumpsInAGapIsRefused` is expected to fail. Steps under 0.2.0, or among the records that a forced recovery loses, leave no record either. `TestSecondThatRecursInAGapBeforeTheUpgradeIsRefused` and `TestSecondThatRecursAmongLostCommitsIsRefused` are expected to fail. Counting the time that the list does not explain as passed [refused good seconds](clock-jumps-refuse-good-seconds.md).

**Closed** by [one cluster time](../cluster-time.md), which replaced the mechanism and the tests above. Its test is the case "many steps follow in a gap" of `TestBackwardClockStepsRepeatNoSecond`.
