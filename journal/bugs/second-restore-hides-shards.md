# A second cluster restore hid the new stream shards

Found by a model testing the store.

**How it showed.** After a second `lamina restore` from one backup, a consumer that listed the shards after its last known one got none, and no error.

**Cause.** Both restores gave their new shards the same numbers, and DescribeStream compared only the number in `ExclusiveStartShardId`.

**Fix.** If that id is not a stored shard, the listing also has the shards with lower numbers whose ids, which start with their time, follow it.

**Test.** `TestConsumerMissesNoRecordAfterASecondRestoreOfOneBackup` in `test/backup`.

**Cost.** One or two more reads in such a DescribeStream.
