# Splitting stream shards

## Problem

The Kinesis adapter reads one page a second from a shard, of 1,000 records [or 1 MiB](bugs/shards-ignore-record-bytes.md), so the peak needs hundreds of shards, while a small table should have one. Each split changes the table descriptor and aborts the writes in flight, and shards cannot merge, because a child names one parent. So splits must be fast, few and rarely wrong.

## Measuring the load

| Option | Assessment |
|---|---|
| Each API node counts its own writes | Needs the node count and even balancing, or a report from each of 400 nodes. Not built |
| The coordinator reads each shard's tail | About 40 MB a second for 256 shards by estimate, and a read per idle shard. Not built |
| One record in 128 appends its hash to a shared, versionstamped log | 1,760 seven-byte values a second at the peak, one range read every 2 s, no writes when idle. It also shows which partition is hot. Chosen |

## Choosing the children

Halving would need nine descriptor changes to get from one shard to the peak. An overloaded shard is instead divided at once into one child per 600 records a second. The threshold is four standard deviations above the sample count expected at 800 a second, in a 2 s and a 30 s window.

`TestSplitsSettleWithFewDescriptorChanges` feeds the planner ten minutes of Poisson samples, with one seed. It is a model of the samples, not a cluster run.

| Load, from one shard | Shards | Descriptor changes, at second |
|---|---|---|
| 500 a second | 1 | none |
| 1,200 a second | 3 | 30 |
| 225,000 a second, uniform | 372 | 2 |
| 10,000 a second on one item | 1 | none |
| 150,000 a second, half of it Zipf; first version | 260 | 2, 4, 6, 8, 12, 22, 30, 60, 90, 104, 184, 188, 220, 486 |
| The same; hot hashes isolated | 257 | 2, 22, 30, 90, 120, 210 |

The first version assumed that a shard with a hot merchant needed one or two halvings. It stayed over the threshold after each, and sampling noise kept triggering more for minutes. Giving a hot hash a shard of width one ends that in a single step, and cut the changes from 14 to 6.

On a real cluster of 3 API and 6 store nodes, loading 200,000 accounts took the stream to 56 shards in one change. They stayed open under the much lighter traffic that followed: that is the cost of reacting within 2 s with no merges.

A pre-split stream still split about four times in its first minute; [stream-consumers.md](stream-consumers.md#splits-during-a-peak) has the fix.
