# The fraud-check example skipped payments

Found by a model testing the store.

**Symptom.** Payments got no verdict after the stream was disabled and enabled, or if they were trimmed after the consumer had stopped before its first record. A restart that had missed nothing could also fail for good.

**Cause.** The consumer read only `LatestStreamArn`, and took a stream without checkpoints for a first run. A shard got its first checkpoint only with its first record.

**Fix.** One progress item names the current stream and the first run's start positions. It is stored before any record is read, and moves to the next stream only when every shard has ended. The start of a partly trimmed shard is found by bisecting sequence numbers, so `TRIM_HORIZON` is no longer used. Checkpoints without a progress item are continued.

**Tests.** `TestConsumerStoppedBeforeItsFirstRecordDetectsTrimming` and `TestConsumerFinishesAReplacedStreamAndStopsAtTheGap`. The example has since moved to the [feed](../transaction-feed.md), which replaced the progress item and its other tests.

**Cost.** The first run makes 64 GetShardIterator calls for each partly trimmed shard.

**What the first fix broke.** A model testing the store found three ways in which the consumer could never start again.

- A stream's end was stored only once it had a successor, so its expiry looked like lost records. The progress item now marks it as finished. That [hid a whole expired stream](fraudcheck-misses-expired-stream.md).
- An empty, disabled stream with another view type was an error. Now only its records are.
- A first run searched its shards serially, and trimming meanwhile invalidated positions that it then stored. It now searches 16 at a time, and again if a shard's position is trimmed before its first page. A restart never searches again, so a first run that is killed before those pages may need the documented reset.
