# An unmounted node failed the restore of an on-demand backup

**Found by** a model testing the backup.

**How it showed.** With `--backup-on-demand` and one of two API nodes unmounted, a restore failed and called an intact backup damaged. An acknowledged backup failed in the same way once. The audit of an unmounted coordinator listed intact backups as `DELETED`, and its DeleteBackup left the files.

**Cause.** A node checked its location only against the running chain, so with none a missing file was permanent damage.

**Fix.** With no chain, the node looks for the manifest or checkpoint that the work needs. If that is missing, and either the [volume is unmounted](single-node-backs-up-under-mount-point.md) or a peer has the file, the work is retried, on any node. Jobs, audits and deletions share that check.

**Test.** `TestUnmountedNodeNeitherFailsNorHidesAnOnDemandBackup` and `TestBackupInProgressOutlastsAnUnmountAfterItsChainClosed` in `test/backup`.

**Cost.** A `stat` call for each job, and one call to each peer when the file is missing; not measured. Nothing is audited or expired while an idle coordinator is unmounted; it logs a warning.
