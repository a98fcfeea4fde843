# The simulation stopped drawing faults that it had failed

**Found by** a model [reviewing the changed tests](../audit-0.2.0.md) of 0.2.0.

**Symptom.** The simulation no longer drew the loss of a zone with three of five log nodes (seeds 3621 and 5251), unmounted volumes at any timing (nine seeds), or clock shifts under 1.5 s apart. `TestUpgradeUnderLoad` ignored the retryable errors after its load.

**Cause.** The tests were narrowed after they failed.

**Fix.** All are drawn again.

- Clocks shift with no wait, since [stale samples](stale-clock-samples.md) are fixed.
- An oversized zone is outside the guarantees, and the status [warns of it](status-overstates-tolerance.md). Its loss may stop writes. The history must still keep every promise, and commits must resume after the repair.
- One node's unmounted volume is drawn like any other disk loss. All volumes are unmounted also where the cluster can rebuild itself on the empty directories, and then return one at a time, as the runbook says. Six of the first 24 seeds of that [lost writes](outdated-directories-trim-the-log.md), which is fixed.
- `TestUpgradeUnderLoad` counts the errors after its load, apart from throttling.

**Tests.** `TestLossOfAnOversizedZone`, `TestAllVolumesUnmounted`, and `TestRandomFaults` from seed 14 on, so that its default seeds keep their faults.

**Limits.** In one of 161 seeds, log nodes on empty directories took batches while a range was unavailable, and the volumes' return hid all their copies. That is [not tolerated](../../docs/guide/guarantees.md#faults-that-are-not-tolerated), and the range stays unavailable. Such a seed copies the log segments of the temporary disks to the volumes, and must then pass all checks.

No volumes are unmounted that way while a disk has undetected corruption, or in a cluster of several nodes with one copy of the data. Either may lose the only copy.
