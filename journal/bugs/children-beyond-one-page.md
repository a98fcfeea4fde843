# Consumers found only 100 children of a shard

**Found by** a model reading the Kinesis adapter's and Flink's source.

**Symptom.** One shard split into 300. The adapter created leases for 100, and for the rest at its periodic discovery, which runs every 120 s (Flink's every 60 s). The step from one shard to the peak's 372 would leave 73% of the keys unread until then.

**Cause.** At a shard's end both make one DescribeStream call with `CHILD_SHARDS`, and ignore `LastEvaluatedShardId`. A page had 100 shards, as in DynamoDB, but a split here has up to 1,024 children.

**Fix.** With a `ShardFilter` and no `Limit`, the page has all children. Limiting a split to 100 children would need a second descriptor change, and a second round of leases.

**Test.** `TestOneDescribeStreamCallListsAllChildren` in `internal/table`.
