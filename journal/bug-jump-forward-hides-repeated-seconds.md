# A jump forward made repeated seconds restorable until they were saved

**Found by** the seeded test of [the clock rule](bug-short-clock-step-restores-later-data.md), whose model had been relaxed to allow it, and a model reviewing that change.

**How it showed.** The clock was behind, passed some seconds again, and jumped forward. Until the round with those passes was saved, the cluster offered the seconds with the state of their first pass. That lasts a second or two, or as long as an outage of the location.

**Cause.** The status inferred the clock's time at the last saved step from its present time, which the jump had changed.

**Fix.** While the log is ahead of the clock, each round stores the clock's own second, and the windows end there.

**Test.** `TestJumpForwardMakesNoRepeatedSecondRestorableBeforeItIsSaved` in `test/backup`. The seeded test allows only the open case.

**Still open.** If the step back is unsaved too, the stored state shows neither step. The first pass then stays restorable until the backup has caught up. `TestSecondThatRecursBetweenTwoUnsavedClockStepsIsRefused` is expected to fail. Every restore would have to wait for a round after its call, so that none could start while the backup fails.
