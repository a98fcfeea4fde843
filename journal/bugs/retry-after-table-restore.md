# The retry of a payment that a restore had undone reported success

**Found by** a model testing the store.

**Symptom.** A payment's tables were deleted, and restored under their names to an earlier second. Its retry succeeded, but the payment did not exist.

**Cause.** A token's record outlives its tables.

**Fix.** The retry replays only if the restore kept the write, and otherwise gets `TableReplacedException`. The [first fix](../backup-audit.md#retries-after-a-table-restore) compared times. The [audit](../audit-0.3.0.md#tokens-backup-and-bulk-loads) replaced those with versions. `lamina lookup` needed [another fix](lookup-misses-second-restore.md).

**Tests.** `TestRetryAfterATableRestoreSucceedsOnlyIfThePaymentExists`, `TestRetryFollowsATableThroughSeveralRestores`.

**Cost.** 6 or 7 bytes in an explicit token's record. A write that was in flight at the restored second can get the error although it was kept.
