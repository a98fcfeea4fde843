# A second fdbrestore hid the new stream shards

**Found by** a model testing the store.

**Symptom.** With two API machines, after a second `fdbrestore` of one backup, a consumer that listed the shards after its last known one missed 20 or 21 of 21 writes, with no error.

**Cause.** DescribeStream [orders two restores' shards](second-restore-hides-shards.md) by the time in their ids. That was the wall time's lower bound, which follows the restored clock samples, so each restore dated its shards at the backup's time.

**Fix.** Shard ids and stream labels use the current time, as records do. The time in a stream's ids still never falls. The built-in store has only one time, so nothing changes there. The lower bound remains for expiry, for tables' dates, and in import ids, which also have a random part.

**Test.** `TestLabelAndShardIDsIncludeWallTimeLag`.

**Cost.** None.
