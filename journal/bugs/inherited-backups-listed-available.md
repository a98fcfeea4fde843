# A restored cluster listed backups that its location lacked as available

**Found by** a model reviewing the backup.

**How it showed.** A cluster that was restored with a new `--backup-url` listed its source's on-demand backups as `AVAILABLE` for its first 10 s or more.

**Cause.** Only an audit compares a backup with its files, and the first one ran after its usual interval.

**Fix.** A new cluster audits at once. Until that has ended, ListBackups and DescribeBackup wait for it if the oldest backup is inherited.

**Test.** `TestRestoredClusterListsOnlyTheBackupsInItsLocationAsAvailable` in `test/backup`.

**Cost.** One more read for those calls.

**Limit.** They wait about 4 s. If the location is down for longer, they show the last known status, as in any outage.
