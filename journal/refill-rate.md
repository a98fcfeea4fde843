# What limited a refill

This tunes [shipped-tables.md](shipped-tables.md).

## Problem

Two sources refilled a node at 53 to 91 MB/s, and nine nodes at only 89 to 101. No metric showed the stage that limited a copy, or the budget. `lamina_storage_copy_seconds_total` and `lamina_store_catch_up_percent` now do.

## The budget

Every source had the same budget, which was halved five times a second while any range of the cluster lagged by 62 ms. Among 200 machines some range nearly always does. At the minimum of 2% a source sends two parts a second, about 4 MB/s, which matches the 3.5 MB/s of [the refill that never finished](data-size.md#4-tb). That is from reading the code: that run recorded no budget. In a quiet cluster the budget took 5 s to rise.

| Option | Verdict |
|---|---|
| No budget for copies, only their one thread at a low priority | Not built. A change of the load starts over a hundred balancing moves, which would all run at full speed |
| A higher minimum for all | Not built. The same budget protects the log nodes during [a replay](catch-up.md) |
| **The sources of a refill get 50%, or 12% while they themselves lag or commits are throttled** | It has no state, so it neither collapses nor starts slowly. On two cores, 50% is one thread |

`test/measure/refill`, alternately on a quiet 32-core machine: three nodes with every role, two cores and 2.4 GB each in tmpfs, under 500 payments a second. Such nodes have one write slot and two sources in both builds, so this is the budget's own gain. The replicas were not compared in these runs.

| Build | MB/s | Write p99 before (ms) | During | Ratio |
|---|---|---|---|---|
| b3752cbc | 64, 71, 77 | 6.8, 6.3, 4.7 | 10.5, 11.0, 8.7 | 1.5, 1.8, 1.8 |
| a672aa5a | **109, 128, 122** | 6.1, 5.8, 4.6 | 12.8, 10.2, 10.8 | 2.1, 1.8, 2.3 |

Each source built pages for 75 to 80% of the time, and the receiver's pages spent 96% of theirs in fetches.

## Sources

Below 24 nodes, scattering still formed fixed groups of three. A history load on 12 nodes showed it as four groups with equal disk sizes. That is probably why nine nodes were hardly faster than three. The jitter is now at least three turns while many ranges are queued.

That alone gave a node between 27 and 34 of its 30 ranges. So scattering now orders the nodes first by the ranges that they have received from the queue. In the placement model, with 64 replicas a node and no balancing:

| Nodes | Fewest sources of a node | Mean share of its ranges on the busiest source | Replicas a node |
|---|---|---|---|
| 12, before | 2 | 100% | |
| 12, jitter alone | 8 | 34% | 59 to 69 |
| **12** | 8 | 37% | 64 to 65 |
| **180** | 34 | 11% | 64 to 65 |

A range that splits for its size keeps its nodes, so a table that grew from few ranges has many sources only through balancing.

## A stall after the rebuild

An erased node takes 4 GiB, its zone takes the other ranges, and balancing then feeds it up to 92% of the mean. Balancing stopped early if the first ranges gave it its share of the reads or writes. In the model of 180 nodes, 1 of 15 erased nodes stayed at 9.5 of 18 GB. A node that lacks bytes now draws from the others whatever its load, and the gain of each move decides.

## The receiver

It wrote and synced one file at a time, and none while an ingestion waited for a flush. A bulk load leaves small files, so a node without a commit log now writes four at once, and ingestions have their own slot. This has no measurement of its own.

## Separate machines

12 storage nodes had two cores, 1,400 MiB and 14.5 GB each, at 33,000 calls a second (b548d7ec, one run). The data was loaded before the change to scattering. **The refill finished: 14.9 GB in 181 s.** Write p99 was 176 ms before and 139 to 160 during it, and no call failed.

| Phase | MB/s | Limit |
|---|---|---|
| The rebuild, 5.2 GB | 47 | Two sources, one with much steal time, which the rest of the zone also copied from |
| Balancing, between flushes | 150 to 190 | Fetches, 9 of the 12 pages. The disk was busy for a quarter of the time |
| Balancing, in 3 s with a flush | 100 to 150 | The pages wait for the flush |

A wrong guess was that an ingestion's time grows with the count of files. Between flushes it took 0.7 page-seconds a second at 7.6 GB, and 0.5 at 13. `BenchmarkIngestCopy` takes 0.30, 0.35 and 0.73 ms with 1,000, 10,000 and 50,000 tables.

## What stands in the way

- **Write p99 doubles on three nodes,** against a target of 1.5 times. [A budget of 12% did not reach that either.](shipped-tables.md#the-budget-and-the-latency) Two nodes serve all reads, and the third shares its cores and disk with a log and a voter.
- **Half of a fast disk's speed is out of reach.** A receiver spends 5 to 7 ms of CPU time per MB, and is limited to 512 MiB/s. Each range has one request in flight, so 12 ranges got 190 MB/s on that network.
- **A page cannot be ingested during a flush,** which follows every finished range within 5 s.
- **The receiver spent 0.3 to 0.5 cores for 20 s at a time without finishing a compaction.** Pebble cancels a compaction that overlaps an excise, which is the probable cause. The copy pauses at a backlog of 35%, which lets one finish; that run reached 27%.
