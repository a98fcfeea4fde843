# A restore returned another second's data after a clock fault

**Found by** a model testing the backup.

**How it showed.** After the clock of `lamina dev` was 62 s behind for 6 s, a restore to an earlier second had later writes. `lamina backup list` showed skipped intervals as restorable. A test of every second then showed more: the seconds that a wrong clock had shown got the later state, and after a clock was 30 s ahead, a minute of restores lacked acknowledged writes.

**Cause.** The newest chain won any second that it claimed, unless one recorded skip of over a minute said otherwise. That record began up to 5 s late, and every omission from it gave a wrong state. A step back of under a minute was not recorded at all.

**Fix.** One rule, in one function for all readers: a restore may name a second only if the store's clock has passed it exactly once. A chain records its start, its exact skips and its repeats, and a missing skip now causes a refusal. The latest state is selected by version, and is not affected.

**Test.** `TestNoClockFaultRestoresTheStateOfAnotherSecond` and `TestPresentSecondIsRefusedWhileTheClockRepeatsIt` in `test/backup`; `TestExcludeAmbiguousTimes` in `internal/backup/archive`. One case of `TestRetryAfterTheClockSteppedBackIsNoSuccess` named a second that the clock had passed twice, and now corrects the clock first.

**Cost.** After a clock that was an hour ahead for long is corrected, no restore can name a second of the next hour. Optional members in a chain.

**Limits.** A second is one of the store's clock. While that is wrong by under a minute, or until it is corrected, nothing can show it. One restore was reported to hold a write that was sent 8 ms after its second. That was not reproduced; from reading, the store's clock can be that far behind only in a new leader's first round of samples.
