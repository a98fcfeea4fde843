# A slow clock before a forced recovery makes earlier times unrestorable

Found by a model testing the store. Release 0.2.0 restored those times. No restore returns wrong data.

**Symptom.** A cluster ran for 20 s with clocks a day behind, and stopped. The clock was corrected before `lamina recover`. A restore then refused the times before the fault, as far back as the clock had been slow. `lamina backup list` showed them until the recovery.

**Cause.** A forced recovery advances the version by the time since the last order record, whose time was wrong. The new chain takes those versions for a downtime of a day, in which the clock [passed the saved seconds again](jump-forward-hides-repeated-seconds.md). `addPausePass` does so if the backup had saved the step back, and `listGapTimes` if it had not.

**Attempt.** In `addPausePass`, a recovery counted as an outage of one hour, as a restart does. That restored the earlier times if the step was saved. But after a clock that was 2 h ahead, its correction, 3 h of downtime and a recovery, a second of that downtime was restored from its first pass, which precedes acknowledged writes. Both histories are a step back, and then a recovery at a time after the first chain's end. Nothing stored shows which clock was right, so the refusal stays: the fix that caused it replaced a wrong answer. A restart has [the opposite limit](outage-hides-repeated-seconds.md).

**Tests.** In `test/backup`: `TestSlowClockBeforeAForcedRecoveryCostsNoEarlierSecond` is expected to fail. `TestSecondThatRecursLateInAnOutageBeforeAForcedRecoveryIsRefused` fails with the attempt.

**Closed** by [one cluster time](../cluster-time.md), which replaced the mechanism and the tests above. Its test is the case "a slow clock precedes a forced recovery" of `TestBackwardClockStepsRepeatNoSecond`.
