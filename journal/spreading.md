# Spreading a new table

## Problem

At [full size](where-the-time-goes-0.3.0.md), tables that got 550,000 calls a second just after 10 million accounts were loaded served 189,000 in the first 10 s and 454,000 after 40 s. 17,900 calls failed. Four of 40 storage nodes served 50,000 to 114,000 reads a second, and the median 11,000 to 25,000. In a later run with 30 million accounts the reads were even, but one node applied 358,000 keys a second and the median 89,000.

## Cause

The benchmark ran in simulated time on 40 storage nodes, at a hundredth of the rate and the data, with placement's and the index buckets' thresholds scaled to match. Every read and write was counted by node and key prefix.

`CreateTable` returned in 0.2 s, with 1,119 of 1,121 ranges still moving. In the first second of loading, three nodes each had 13 times the mean reads, nearly all of them accounts. The accounts' stream, enabled just before the peak, and the status index's new buckets then started on one range each.

Simulated nodes have no CPU limit, so they recovered in 2 s. Real ones fall behind, and then three things kept the ranges on them:

1. A learner asks for its own version. A source with four cores has one copy worker, which waited for that version for each page, and refused if it was 500 ms behind.
2. The catch-up budget had an exception for ranges that *wait* for scattering, but none for those that already move. So lag cut it to 2%.
3. Balancing moves one replica of a range every 15 s, and a load split halves a range every 8 to 10 s.

The first run's figures fit accounts on three nodes: their 6 keys in 22 calls, added to an even share of the rest, give 70,000 and 130,000 keys a second in the first two windows, and 64,000 and 124,000 were measured. That is an inference. The placement of that run was not recorded.

## Changes

| Change | Its own gain |
|---|---|
| Schema calls and a cluster's restore wait for their ranges | The busiest node during loading has 1.1 times the mean from the first second, instead of 8.5 for writes and 13.9 for reads. Two large tables take 4.2 s to create instead of 0.2 |
| A copy waits for its version outside the workers | 180 ranges leave nodes that lag 200 ms in 1.9 s instead of 3.5 (simulated, four cores). At 600 ms they take 3.9 s, where every page was refused |
| Spreading moves keep the 25% budget, and a range that fills while it waits still moves | Not measured alone |
| A global index's first buckets have ranges from the start | Not measured alone. With the wait, the busiest node is above 1.5 times the mean writes for 2 s of the peak instead of 3 |
| Early reports of a surge, splits into 16 parts, and moves off all hot spots at once | The next table |
| A table gets a range for each 32 MiB | Not measured. It covers a table that fills too slowly for a load split |

With no `WarmThroughput`, the busiest node's load as a multiple of the mean, one simulated run each:

| Second | Writes before | After | Reads before | After |
|---|---|---|---|---|
| 4, the last of loading | 13.3 | 1.5 | 13.4 | 1.5 |
| 1 of the peak | 13.3 | 5.5 | 13.6 | 5.4 |
| 5 | 5.9 | 3.1 | 7.7 | 1.8 |
| 10 | 5.7 | 2.1 | 5.9 | 1.5 |
| 20 | 3.8 | 1.6 | 5.1 | 1.4 |

The remaining 1.6 is a stream shard. This run did not scale the shards' threshold, so it had too few.

At full size (fa806e5, one run), new tables then had the full rate from the first second, with no refusal. Writes took 45 / 125 ms (p50 / p99) in the first 3 s, and 41 / 113 later. That build also had other changes, and [a corrected bulkhead](slow-nodes.md#the-bulkhead).

## Options that were not built

| Option | Why not |
|---|---|
| Assign an empty range with no copy | The store cannot prove that it is empty. A repeated request would drop data |
| Split every table at creation | A thousand small tables would cost over 100,000 ranges |
| A lower size limit for each key prefix, in the store | The 256 token shards look like 256 growing tables, and their time buckets would be split and merged for ever |

## What failed

- Timers for each hot node and busy range delayed every level of splitting by a second, and balancing still acted on the first nodes that reported a rise. One hold of 600 ms after the mean has risen replaced them.
- A table of 50 items was split into seven ranges for a few thousand reads a second, which halved the rate of its scans. A range below 1 MiB now needs 8,000 reads a second on each replica.
- Hot spots first moved any number of large ranges, which takes the budget of rebuilds. Those are rationed as in balancing.

## What remains

- A table with no capacity setting that gets a whole cluster's load at once needs 5 to 10 s.
- A hot index value stays in one bucket for up to a second: twice the mean writes in the peak's first second.
- A learner whose compactions are behind copies nothing, and one with fewer than three new ranges may wait 8 s for its flush. A schema call waits only 3 s.
- `CreateTable` with `WarmThroughput` takes about 1.2 s on four or six nodes, even for 16 ranges, instead of 12 ms.
- With more than 256 tables and indexes, no table gets ranges for its size before the store's own limit.
- A hot span that moves leaves its ranges behind, which are merged only above 1,000 replicas a node. In the model, 30 such spans left 640 to 1,120 ranges.
