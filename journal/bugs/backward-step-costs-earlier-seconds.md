# A short backward step of the clocks makes earlier seconds unrestorable

**Found by** a model testing the cluster time's fixes. It is open.

**How it shows.** The clocks are 20 s behind for 4 s. A second from 10 s before the step, which was restorable, is then refused for good, and the status does not warn of it. A step costs the seconds that the clocks show meanwhile, and its length after them, up to five minutes.

**Cause.** The step looks like the [correction of fast clocks](restore-after-clock-correction.md), so the chain excludes the seconds that the clocks are about to repeat.

**Why it is open.** The exclusion could end when the clocks return to the cluster time. But clocks that were fast, are corrected and become fast again leave the same log, and those seconds would then restore a state that lacks payments. A refusal is the lesser harm.

**Test.** `TestShortBackwardStepOfTheClocksLeavesEarlierSecondsRestorable` in `test/backup` is expected to fail.
