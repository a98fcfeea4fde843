# A backup that could not be restored was healthy

**Found by** a model testing the store.

**Symptom.** After a lost log file or a copy to a new URL, the status stayed healthy and `lamina backup list` called the times restorable. An emptied location was reported for only 6 s.

**Cause.** Every report trusted the checkpoint.

**Fix.** The cluster [audits the files](../backup-audit.md), reports the lost times and takes a new snapshot. `lamina backup snapshot` starts one on demand.

**Tests.** `TestLostLogFileIsReportedAndHealed`, `TestEveryReportAgreesWithTheFiles`. The latter deletes all files and rolls them back. `TestBackupThatMovesToANewURLReportsItsMissingSecondsUntilTheyAreCopied` changes the URL.

**Limit.** The audit reads 1 MiB/s, so it checks only a sample of a large backup for flipped bits.
