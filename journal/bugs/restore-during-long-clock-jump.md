# A restore to a second of a long jump of the clocks lacked payments

**Found by** a model testing the cluster time's fixes.

**How it showed.** The clocks were 10 s ahead for 22 s. After their correction, each real second of those 22 restored a state that was up to 10 s earlier.

**Cause.** A skip counted as a jump only if the corrected clock [returned into it](restore-after-clock-correction.md), so only while the fault was younger than its length.

**Fix.** The chain keeps its last skip during which the store was running. If a new offset has that length, within 2 s, the chain excludes every second since. Matching any skip was rejected: a step back by the length of an old outage would cost weeks of correct history.

**Cost.** One call to the leader for each skip, and an optional field, `LastJump`, in the chain. If slow clocks are stepped forward, and later step back in error by the same length, the seconds between are refused although they were right.

**Open.** The times before the correction are still off by the offset if the clocks jumped while the store was down, by under 5 s, or in several steps, if they drifted ahead, or if they were corrected in several steps. The log does not tell those cases from a backward step in error.

**Test.** `TestRestoreToASecondOfALongJumpOfTheClocksIsRefused` and `TestBackwardStepByTheLengthOfAnOutageKeepsTheSecondsAfterIt` in `test/backup`; `TestOnlyANewOffsetWithTheLengthOfTheLastJumpRevertsIt` in `internal/backup/archive`. `TestRestoreToASecondOfALongJumpAcrossARestartLacksNoWrite` in `test/backup` is expected to fail.
