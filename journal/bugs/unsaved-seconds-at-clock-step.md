# A second that was unsaved at a clock step was restored from its next pass

**Found by** the seeded test of [the clock rule](short-clock-step-restores-later-data.md), in 3 of about 120 seeds.

**How it showed.** The clock stepped back by over a minute, and later passed the same seconds again. A restore to one of the last seconds before the step had all writes up to its second pass.

**Cause.** The step ends the chain before its last seconds are saved: one or two, or more if the location was down. So no chain showed their first pass.

**Fix.** The next chain starts with those seconds as repeats. That includes the unsaved repeats of a smaller step just before, which a later seed showed.

**Test.** `TestSecondThatWasUnsavedAtAClockStepIsNotRestoredFromItsNextPass` and `TestRepeatThatWasUnsavedAtAClockStepStaysRefused` in `test/backup`.

**Limits.** A pass leaves no record if no step of the commit order lies between it and a jump. The test's model allows that within 150 ms of a jump. A pass that no chain read from the store's log is known only from [the sequencer's list of clock jumps](jump-forward-hides-repeated-seconds.md), which has its own limits.
