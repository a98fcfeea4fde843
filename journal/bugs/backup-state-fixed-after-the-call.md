# CreateBackup succeeded before its state was fixed

Found by a model testing the store.

**How it showed.** An item that was deleted after CreateBackup had returned was missing from the backup. A restored cluster completed an inherited backup with its own data. A restore to the latest time omitted writes whenever the backup was behind.

**Cause.** The call committed an operation without a state, waited 2.5 s, and returned success either way. A job chose the state later, by wall time. The restore had the same wait.

**Fix.** The wait precedes the commit, and compares versions. The commit stores the state, with its chain, or the call fails with a retryable error. The job that chose a state is gone, and so is the refusal of DeleteTable during it. Exports and `lamina backup restore-table` follow the same rule.

**Test.** `test/backup/state_test.go`, and `TestOperatorRestoreRefusesTheLatestTimeInAGap`. Three tests that required success during an outage or a slow first snapshot were replaced by ones that require the error, or the exact state.

**Cost.** Availability: CreateBackup and the latest time fail while the backup is over about 4 s behind, or needs a first snapshot that takes longer, until [a retry](slow-location-refuses-every-backup.md) finds the first attempt's version saved. CreateBackup commits once more. A backup for which 0.2.0 had chosen no state fails after the upgrade.
