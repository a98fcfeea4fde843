# A small SELECT, or unread responses, stopped payments (partly fixed)

**Found by** a model testing the store.

**Symptom.** A 7.9 kB PartiQL SELECT with two IN lists raised the p99 of payments to seconds. Large responses that were never read failed payments.

**Cause.** The planner multiplied the lists out, and each page compiled the filter 100 times. The cause for the unread responses [was not found](../admission-control.md#what-remains).

**Fix.** A plan's size is [computed first, charged and limited](../error-exit.md#planning). Admission control has a [new pacer](../admission-control.md#030-a-simpler-pacer), with which write p99 was 6 ms beside unread responses on one machine.

**Tests.** `TestPlanningIsBoundedByTheStatementsSize`. No test reproduces the failed payments beside unread responses; `TestStalledTransfersDelayNoSmallCallAndYieldTheirMemory` covers one such response, but 0.2.0 had it too.

**Still open.** Unread responses once overloaded a cluster on separate machines, and that run was not repeated.
