# A restore to a real second lacked payments after a correction of the clocks

**Found by** a model testing the manual's caveats.

**How it showed.** The clocks were 10 minutes ahead for 4 s. A restore to any real second of the next 17 hours succeeded, with a state that was up to 10 minutes earlier.

**Cause.** The log is indexed by the [cluster time](../cluster-time.md), which stayed ahead, and the jump looked like a downtime.

**Fix.** While the cluster time is over a second ahead of the voters' median, the chain excludes the seconds of both, and any skip that explains the offset. The status applies the rule before it is saved, and reports a problem. A copy under `clocks/`, at most a minute old, outlasts a lost checkpoint.

Resolving a second by the median lost: the log has states only at whole seconds of the cluster time, so the result would be off by up to a second, and it would be wrong whenever the clocks had stepped back in error.

**Cost.** No restore or export can name those seconds. That lasts 100 times the offset, unless the operator runs `lamina clock reset`. The latest state, on-demand backups and earlier seconds are unaffected. A backward step in error [costs earlier seconds](backward-step-costs-earlier-seconds.md). A jump that lasts longer than its length [needs a further rule](restore-during-long-clock-jump.md). Chains of earlier releases have no record of their offsets.

**Test.** `TestRestoreToARealSecondIsRefusedAfterAClockCorrection`, `TestUnsavedClockCorrectionRefusesARestore` and `TestLocationRefusesTheSecondsAfterASavedClockCorrection` in `test/backup`. The property tests there had required every second to be restorable by the cluster time, which was the bug. They now require a refusal of each second that the clock repeats, and allow one only between the clock and the cluster time.
