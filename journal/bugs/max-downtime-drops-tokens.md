# A retry charged twice after a recovery with --max-downtime

**Found by** a model testing the cluster time's fixes.

**How it showed.** The clocks were a day ahead for 35 s before the loss of a majority. After `lamina recover --max-downtime=2h` and `lamina clock reset`, a retry of a minute-old payment applied again.

**Cause.** The flag makes store time jump, which expired the token's bucket, so only its retention by wall time kept it. The fast clocks had moved that expiry a day ahead. A bucket that would be retained for over a day counted as expired, on the assumption that it had already lasted its 88 minutes.

**Fix.** Lookups, cleanup and restores keep each bucket that the retention row lists and that has wall time left. Only the row's update applies the limit of a day, and only once the store has run for the bucket's lifetime, without the jumps of recoveries.

**Cost.** One more call to the leader every 30 s. After such a recovery, lookups read the old buckets for up to 88 minutes.

**Test.** `TestForcedRecoveryWithMaxDowntimeKeepsTokens` in `test/backup`.
