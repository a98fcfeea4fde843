# The seconds between a clock step and the next chain restored their first pass

**Found by** a model testing the backup.

**How it showed.** A clock that was 65 s ahead was corrected during a 20 s outage of the location. Each of those 20 seconds restored 1 of 11 acknowledged items, without an error. With no outage, one second did.

**Cause.** The step ends the chain, and the next one starts at the present. Neither showed that the clock had passed the seconds between them again.

**Fix.** The next chain starts with those seconds as repeats. The versions give the gap's duration, which is measured both from a second before the step, which the store follows that late, and back from the new chain's start. If the store has dropped the log that has the step, a clock that is over 100 ms behind the versions shows it. That bound was a minute at first, so a step of 40 s in an outage of 400 s still left about 37 seconds wrong, as another model showed.

**Test.** `TestSmallClockStepInAGapLeavesNoRepeatedSecondRestorable`, `TestSecondThatRecursBeforeTheNextChainIsNotRestoredFromItsFirstPass` and `TestClockStepThatIsCorrectedBeforeTheNextChainCostsOnlyTheDurationOfTheGap` in `test/backup`.

**Cost.** If the moment of a step is unknown, the whole gap counts as following it. So some seconds that the clock passed once may be refused, about as many as the gap has.

**Limits.** The versions show only a gap's first and last offset of the clock, and a downtime or a forced recovery hides a step from them. [The sequencer's list of clock jumps](jump-forward-hides-repeated-seconds.md) covers those cases.
