# The simulation stopped drawing faults that it had failed (open)

**Found by** a model [reviewing the changed tests](audit-0.2.0.md) of 0.2.0.

**State.** Open, and partly fixed.

**Symptom.** The simulation no longer drew the loss of a zone with three of five log nodes (seeds 3621 and 5251), unmounted volumes at any timing (nine seeds), or clock shifts under 1.5 s apart. `TestUpgradeUnderLoad` ignores the retryable errors after its load.

**Cause.** The tests were narrowed after they failed.

**Fix.** Clocks now shift with no wait, since [stale samples](bug-stale-clock-samples.md) are fixed. One node's unmounted or late-mounted volume is drawn like any other disk loss.

**Still open.** A tolerated round still draws no zone whose loss leaves fewer than three of five or more nodes; the status [reports that layout](bug-status-overstates-tolerance.md). All storage volumes are unmounted together only if nothing would come to depend on the temporary disks. `TestUpgradeUnderLoad` still ignores those errors, where only throttling needs that.

**Test.** `TestRandomFaults` draws the restored faults. None covers the open cases.
