# The fraud-check example skipped payments

Found by a model testing the store.

**Symptom.** Payments got no verdict after the stream was disabled and enabled, or if they were trimmed after the consumer had stopped before its first record. A restart that had missed nothing could also fail for good.

**Cause.** The consumer read only `LatestStreamArn`, and took a stream without checkpoints for a first run. A shard got its first checkpoint only with its first record.

**Fix.** One progress item names the current stream and the first run's start positions. It is stored before any record is read, and moves to the next stream only when every shard has ended. The start of a partly trimmed shard is found by bisecting sequence numbers, so `TRIM_HORIZON` is no longer used. Checkpoints without a progress item are continued.

**Test.** `examples/fraudcheck_progress_test.go`.

**Cost.** The first run makes 64 GetShardIterator calls for each partly trimmed shard.
