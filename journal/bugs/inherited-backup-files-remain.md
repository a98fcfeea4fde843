# DeleteBackup leaves the files of an inherited backup

**Found by** a model reading the manual. **Open.**

**Symptom.** On a restored or relocated cluster, DeleteBackup of the old cluster's backup succeeds, but its files stay. `lamina backup list` shows them, and `restore-table --backup-id` restores them.

**Cause.** A cluster deletes only the files that it wrote.

**Not fixed.** Nothing shows that the old cluster is gone for good, so a deletion from a rehearsed restore could destroy a backup that production still lists. A refusal would keep the backup in ListBackups for ever. The manual says [which files to delete](../../docs/operate/disaster-recovery.md#several-clusters-in-one-location).

**Test.** `TestDeleteBackupRemovesTheFilesOfAnInheritedBackup` in `test/backup`, expected to fail.
