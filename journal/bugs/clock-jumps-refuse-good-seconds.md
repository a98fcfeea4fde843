# One fast clock made hours of good restore times unrestorable

Found by a model testing the store. The first three cases were regressions of [the list of clock jumps](jump-forward-hides-repeated-seconds.md). No release had them, and no restore returned wrong data.

**Symptom.** A restore refused seconds that the clock had passed once:

1. the hour after a restart with a fast clock that was corrected within seconds;
2. the day after `lamina recover` on a machine whose clock was a day ahead;
3. the day after the correction of a clock that had jumped a day ahead under 0.2.0, while no chain ran;
4. the day before the recovery of case 2, if the store had trimmed the log that the chain needed. The test for case 2 showed this.

**Cause.** A new chain started with repeats for every second that the clock might have passed in the gap. A jump forward in a restart or a recovery counted as a downtime. The time before the list's first jump counted as passed, although the list lacked the jump forward. In case 4, the recovery's version jump looked like a step back of the clock.

**Fix.** A downtime counts as a pass only of seconds that a chain has saved, and only up to the present. If the time before the list's first jump exceeds what the versions count by over a minute, only the versions' duration counts. After a forced recovery, only the list shows a step back.

**Test.** `TestFastClockInARestartCostsNoLaterSecond`, `TestFastClockInAForcedRecoveryCostsNoOtherSecond` and `TestUnrecordedJumpForwardCostsNoLaterSecond`.

**Cost.** A second that the clock passed in a downtime within a gap, and again in the next chain, restores the state in that chain. The store had no writes in the first pass.
