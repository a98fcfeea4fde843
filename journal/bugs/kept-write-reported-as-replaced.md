# A write that a backup had kept was reported as replaced

Found by a model testing the store.

**How it showed.** A payment committed while CreateBackup waited for its second. After a restore, its retry got `TableReplacedException`.

**Cause.** The bound of the kept writes was capped at the version of the call's commit, which preceded the saved state.

**Fix.** The commit now follows the saved state; see [the state of a backup](backup-state-fixed-after-the-call.md).

**Test.** `TestRetryOfAPaymentDuringCreateBackupSucceeds` in `test/backup`.

**Cost.** None.
