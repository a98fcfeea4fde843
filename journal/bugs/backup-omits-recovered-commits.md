# After a forced recovery the backup lacked commits that storage had kept

**Found by** a model testing the operator's tools.

**How it showed.** After `recover --accept-diverged-storage`, the live table had 31 payments, and a restore or an on-demand backup had 21, with a healthy status. After any `recover` within 10 s of the last commit, a restore to one of the next seconds lacked acknowledged writes.

**Cause.** The chain continued across the recovery, unless it had already saved a lost commit. The recovery also advances the version by 10 s more than the clock, and the log's time follows half of that.

**Fix.** Every forced recovery ends the chain, and the new one starts with a snapshot.

**Test.** `TestBackupHasTheLostCommitsThatStorageKept` and `TestSecondsAfterAQuickRecoveryHaveTheirWrites` in `test/backup`.

**Cost.** A gap from up to 5 s before the lost commits until that snapshot is complete. One call to the leader after each jump of the version by 5 s.
