# Shards split by record count, but pages end at 1 MiB

**Found by** a model comparing the Kinesis adapter's source with the split rule.

**Symptom.** With 4 kB items the adapter's defaults read 28% of the records and fell behind without limit. With a retention of 20 s it then continued from the trim horizon, skipping about half of them.

**Cause.** The adapter reads one page a second from a shard. The split rule took that for 1,000 records, which holds only up to about 1 kB each.

**Fix.** A record adds load samples in proportion to its share of a page, computed with the reader's own size estimate. The planner [allows for their variance](large-records-keep-splitting-shards.md). A weight of `size / 1 KiB` was considered. It overrates the largest records, since a page ends with the record that *reaches* 1 MiB and so holds at least two. A single such write would have passed for a hot key and got its own shard.

**Measured** with adapter 2.0.1 and its default timing, against `lamina dev` on four busy cores: 2,000 keys, both images, one run each.

| Item, writes a second | 0.3.0 | After |
|---|---|---|
| 400 B, 500 | 1 shard; lag 2.0 s after 60 s | 1 shard; lag 1.5 s |
| 4 kB, 500 | 1 shard; 27% received after 120 s; lag 88 s and rising | 9 shards; 87% after 120 s; lag about 2 s from 180 s to the end at 330 s |
| 50 kB, 100 | 1 shard; 16% received after 120 s; lag 101 s and rising | 30 shards; 81% after 120 s; lag about 3 s from 240 s on |

**What remains.** The adapter takes 20 to 60 s to start a child, so the lag reached 67 s while the stream was splitting. Two earlier runs of 120 s ended in that phase, at 86% and 73% received. Twice in the 50 kB run the writer stalled and then caught up in a burst, which took the stream to 42 and then 106 shards. Shards never merge. One hot key is still limited to a page a second.

**Tests.** `TestShardsSplitUntilOnePageHoldsASecondOfRecords` in `internal/table`, and `TestFullPageAddsTheSameSampleCountAtEveryRecordSize` in `internal/table/stream`.

**Cost.** Each write sums the sizes of its images: `BenchmarkAppendMutations` went from 1.10, 1.16 and 1.35 µs to 1.21, 1.32 and 1.67 µs on a busy machine. A sample has one more byte if it counts more than once.
