# Clocks that were wrong in turn put wall time ahead

**Found by** a model testing the store.

**Symptom.** One voter's clock was an hour fast, and then another's. Wall time went an hour ahead, so Time to Live would have deleted items early.

**Cause.** The leader's clock samples never expired, so an old wrong sample and a new one decided the median.

**Fix.** A sample counts only in its own round of probes. With several voters, a step of over 2 s needs two rounds that agree.

**Tests.** `TestWallTimeIgnoresTheLastSampleOfAWrongClock`, `TestClockStepsOnlyAfterTwoRoundsAgree`.
