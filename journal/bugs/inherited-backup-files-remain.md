# DeleteBackup left the files of an inherited backup

**Found by** a model reading the manual.

**Symptom.** On a restored or relocated cluster, DeleteBackup of the old cluster's backup succeeded, but its files stayed. `lamina backup list` showed them, and `restore-table --backup-id` restored them.

**Cause.** A cluster deletes only the files that it wrote. Nothing showed that the old cluster was gone for good, and a deletion from a rehearsed restore must not destroy a backup that production still lists.

**Fix.** `lamina backup adopt` records that fact in each inherited backup, with the adopting cluster's id, so a later restore does not inherit it. Until then DeleteBackup returns `BackupInUseException`, which names the command.

Two designs were not built. Deleting the files once the old source has been silent for a while would infer the fact, and an outage of production looks the same. Accepting the call and deleting the files at the command would still report a deletion that has not happened.

**Tests.** `TestDeleteBackupRemovesTheFilesOfAnInheritedBackup`, `TestRehearsedRestoreDeletesNoBackupThatItsSourceHasAdopted`. Three tests in `ownership_test.go` that expected the call to succeed now expect the refusal, and still require the files to be unchanged.

**Cost.** A script that deletes old backups fails on a restored cluster until the command has run. A backup that is already listed as `DELETED`, as when its files are in another location, is still only removed from the list. Files that an earlier release has left must be deleted by hand: `manifests/ID` and `tables/ID`.
