# Consumers found only 100 children of a shard

**Found by** a model reading the Kinesis adapter's and Flink's source.

**Symptom.** One shard split into 300. The adapter created leases for 100, and for the rest at its periodic discovery, which runs every 120 s (Flink's every 60 s). The step from one shard to the peak's 372 would leave 73% of the keys unread until then.

**Cause.** At a shard's end both make one DescribeStream call with `CHILD_SHARDS`, and ignore `LastEvaluatedShardId`. A page had 100 shards, as in DynamoDB, but a split here has up to 1,024 children.

**Fix.** With a `ShardFilter` and no `Limit`, the page has all children. Limiting a split to 100 children would need a second descriptor change, and a second round of leases.

**Measured** with adapter 2.0.1 and its default timing, one run each. After a split into 300, it had 100 leases for 20 to 30 s on 0.3.0, and its lag reached 58 s. It now has all 300 within 10 s, and the lag reached 40 s, which is its own assignment of leases. Flink was not run.

**Test.** `TestOneDescribeStreamCallListsAllChildren` in `internal/table`.
