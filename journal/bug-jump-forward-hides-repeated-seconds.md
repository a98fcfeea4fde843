# A jump forward made repeated seconds restorable until they were saved

**Found by** the seeded test of [the clock rule](bug-short-clock-step-restores-later-data.md), whose model had been relaxed to allow it, and a model reviewing that change.

**How it showed.** The clock was behind, passed some seconds again, and jumped forward. Until the round with those passes was saved, the cluster restored the seconds with the state of their first pass. That lasts a second or two, or as long as an outage of the location.

**Cause.** The status inferred the clock's past from its present time, which the jump had changed. If the step back was unsaved too, the stored state showed neither step.

**Fix.** While the log is ahead of the clock, each round stores the clock's own second, and the windows end there. A restore or export that names a second also reads the unsaved steps from the store's log. If one of them is in the preceding second, the call waits until that is saved, and the second is then refused.

**Tests.** `TestJumpForwardMakesNoRepeatedSecondRestorableBeforeItIsSaved` and `TestSecondThatRecursBetweenTwoUnsavedClockStepsIsRefused` in `test/backup`, and the seeded test, which allows no repeated second.

**Cost.** Such a call reads the order records since the last round: those of about a second, or of up to five minutes while the location is down. If that takes too long, it gets a retryable error.

**Still open.** If both steps are in a gap, after the store has trimmed that part of its log, or while no backup runs, no record of them exists. The first pass then stays restorable. `TestSecondThatRecursBetweenTwoClockStepsInAGapIsRefused` is expected to fail.

The status reads only the stored state, so it lists a second between two unsaved steps until the backup has caught up, although a restore refuses it. `TestStatusOmitsASecondThatRecursBetweenTwoUnsavedClockSteps` is expected to fail.
