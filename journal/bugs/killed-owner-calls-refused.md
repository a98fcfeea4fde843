# The next owner refused calls that a killed owner had accepted

**Found** when 42 calls failed in one overloaded run whose queue's owner was killed. That run's errors were not recorded, so its cause is inferred. No answer was wrong.

**Cause.** Two things end a call there.

- A full queue throttles, with or without a kill. The generator gives up after four throttled attempts, and its 4,096 calls and their duplicates just exceed the queue's 4,096 transfers. Overloaded runs with no kill have up to 19 such calls. That is as designed.
- The killed owner's calls went to the next owner, where they competed with new calls for the same limit. One that lost may have committed, so it ended as `OutcomeUnknown`. In simulated time, at 1.75 times the capacity, that happened to one call in two of five runs.

**Fix.** A forwarded call says whether its sender is in doubt, and such a call may join a queue of up to 28,672 actions, instead of 12,288. New calls stay throttled until the queue is below its ordinary limit. Thirty runs then had no unknown outcome.

**Test.** `TestKillOfAnOverloadedOwnerFailsNoAcceptedCall` in `internal/table`.
