# A slow location refused every backup

**Found by** a model testing the backup.

**How it showed.** With an S3 location that answered after 0.8 s, all 8 attempts of CreateBackup, and of a restore to the latest time, got `ServiceUnavailable`.

**Cause.** Each attempt took a new version and waited about 4 s for the backup to save it, so a constant lag above that refused all of them.

**Fix.** A refused attempt stores its version under the call's token and table, and a retry waits for that one. The state is still [fixed in the call's own commit](backup-state-fixed-after-the-call.md), and has every write that was acknowledged before the first attempt.

**Test.** `TestRetrySucceedsWhileTheBackupStaysBehind` in `test/backup`.

**Cost.** One read for each poll, and one commit for a refused attempt. A table has one row with its last 64 refused calls, for 10 minutes.

**Limit.** The client must retry for as long as the lag. A call with no token, or one that an application repeats without an `Idempotency-Key`, starts anew.
