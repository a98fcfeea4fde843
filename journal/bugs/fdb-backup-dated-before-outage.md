# A backup just after an outage was dated before it

**Found by** a model testing the fix of [misdated backups](fdb-restore-misdates-backup.md). Releases 0.1.0 and 0.2.0 advance no version.

**Symptom.** Two API machines stopped for a simulated 200 days, and one then ran for 4 s. The restore of a backup that was a minute old advanced the version by 201 days.

**Cause.** A node publishes its own clock at once, but the cluster's time only when the stopped machines' samples are 10 s old. The backup was dated by the cluster's time from before the outage.

**Fix.** If samples are over 2 s of store time newer than the cluster's time, the earliest of them dates the backup, unless that makes it older.

**Still open.** If the last node stopped within those 2 s, the advance still includes the outage. Such a sample looks like the first one of a fast clock that joins running machines. Trusting that would make the advance too small, and sequence numbers would fall.

**Tests.** `TestBackupAfterOutageIsDatedAfterIt` and `TestJoiningFastClockDoesNotDateTheBackup`. `TestBackupInFirstSecondAfterOutageIsDatedAfterIt` is expected to fail.

**Cost.** A fast clock that runs alone now dates a backup after 2 s, instead of 10 s.
