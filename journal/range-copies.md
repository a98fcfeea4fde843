# Copying ranges as table files, and repairing damage

This replaces the row-by-row copy of [range-moves.md](range-moves.md), and keeps its idea: a page is read at the version that the learner has just applied, and the later mutations are repeated on top. Its repair of damage was later [replaced](damage-repair.md). Its pages now [ship stored tables](shipped-tables.md).

## The problem

An idle cluster of 0.1.0 refilled a node at 14 MB/s of stored bytes, so 870 GB would take 17 hours, and longer under load. Rows went through the write buffer and every level, from one source at a time. One corrupt block cost that whole refill.

## Design

| Question | Choice | Reason |
|---|---|---|
| Who builds the file | The source | It costs a core for every 60 to 75 MB/s. Spread over the sources that is little, and only compressed bytes travel |
| Mutations of keys that are not copied yet | Skipped | The page has them. Flushed, they would overlap the page and force it into level 0 |
| Sending the source's own blocks | Not built | It would remove most of the source's CPU, but the upper levels must be merged in, and Pebble ingests only files without sequence numbers |
| When a page becomes readable | At the next flush | The flush is needed for the promotion anyway, and it brings the snapshot that has the page |
| Dropping damaged keys | Only after another replica confirms them | With one copy, the intact rows around the block would be lost too |

An ingestion is durable at once and bypasses the write buffer, which makes four guards necessary. Each was removed in turn, and none had a failing test at first:

| Guard | Test |
|---|---|
| A copy waits until the clear of an earlier loss of its keys is flushed | `TestCopyWaitsUntilTheClearOfAnEarlierLossIsFlushed` |
| A page whose keys are lost while it is ingested is discarded | `TestPageIngestedBeforeALossIsDiscarded` |
| A page cuts the spans that are known to be empty | `TestPageIsVisibleWheneverAnEmptySpanSearchRuns` |
| Missing spans are dropped whole after a restart, since a page may end inside a corrupt block | `TestRepairSurvivesPowerLossAtAnyStep` |

## Separate machines

Store nodes with 4 cores and every role, 1.5 GB each, under `peak`. One node's storage was erased, and the rate is that of its `copied_bytes` while it copied. Synced writes of 16 MiB ran at 185 to 225 MB/s. The network goes through tunnels and varied: plain TCP from the two sources of the small cluster gave 92 MB/s in all, and from four of the large one 285 MB/s. Write p99 is in ms, for each 5 s.

| Cluster | Build | Refills | Erased node, MB/s | p99 without | p99 during |
|---|---|---|---|---|---|
| 3 nodes, 750 payments/s | 16 MiB pages, gob (b1748c2) | 3 | 79 to 85 | 25 to 66 | 40 to 139 |
| | 8 MiB pages built in place, two threads a source | 1 | 77 | 36 to 50 | 50 to 143 |
| | The same with 2 MiB pages | 1 | 79 | 45 | 51 to 176 |
| 6 nodes, 2,230 payments/s | b1748c2 | 3 | 76 to 86 | 39 to 45 | 53 to 121 |
| | **Built in place** | 3 | 76 to 97 | 51 to 59 | 49 to 72, once 172 |
| | ... and two ingestions at once (af4e4b3) | 3 | 76 to 93; 110 once under way | 46 to 50 | 48 to 74 |

- The small cluster ran at about 90% of its network's limit. A full tunnel raised the round trip between those machines from 2 to 40 ms, which probably explains its tail. Steps of over 100 ms also occurred without a refill.
- In the large one, the other node of the zone copied at 115 MB/s at the same time, so the four sources were the limit, at 55 MB/s each. It did so because it was given the ranges in the two seconds before the erased node started empty. Placement now waits for that node (53594e5), which was not measured on these machines.
- The later refills of each series were balancing moves of small ranges. Placement starts five of those a second, which explains their slow first seconds.

## One machine

Three store nodes with 0.8 GB each share 32 cores and one disk, under 1,500 payments a second (`HISTORY=1500000 RATE=11000 REFILL_LIMIT_SECONDS=7 REFILL_STEP_SECONDS=4 test/measure/repair`). Three runs of each, alternately.

| Build | MB/s in the first 7 s | Write p99 before | From 4 to 8 s after the kill |
|---|---|---|---|
| Row by row (3640ffc) | 11.8, 12.5, 13.4 | 524, 45, 287 | 13, 16, 18 |
| Table files (3074b12) | 73, 104, 85 | 44, 17, 13 | 270, 209, 168 |

The target was 150 MB/s with at most twice the p99, and this misses both. The data is a handful of large ranges, each of which is copied in sequence by one thread of a source, so the end of a refill is slow. Dividing a range among several pages in flight is the next step. A timeline of one further run put the stall half a second after the node's restart, two seconds before its first page, and no write took over 70 ms during the copy. Its cause is not known. The large values before the kill are stalls after the load.

## What did not help

| Attempt | Result |
|---|---|
| Sending pages without the connection's compression | It saves 13% of a source's CPU by the profile, but the rate did not change. Dropped |
| Two threads of four on each source | No gain behind the slow network; a peak of 150 instead of 130 MB/s on the other. Dropped, since a rebuild keeps every source busy |
| Two ingestions at once | Within the noise of one, and the disk is almost never idle. Removed in 9195382 |
| 16 MiB pages | Four of them overflow a connection's send queue on a slow network, which closes it. Found by reading |

## Balancing took the budget of a rebuild

On 12 storage nodes with two cores and 13 GB each, an erased node refilled at 7 MB/s. The sources were the limit: each may spend half a core, which builds about 16 MB/s of Zstandard pages, and the cluster copied about 130 MB/s in all. Most of that went to 170 balancing moves that the load had started, all at once, so that hardly any of them ended.

Balancing now starts no large move during a rebuild, and otherwise one for each target, at 20 instead of 32 MiB/s. In the placement model that turned 49 concurrent moves into at most 12, and 72 that started during a rebuild into none.

The model also showed that an erased node among 90 stayed at 4.3 of 13 GB. Its other ranges were spread so thinly that no node passed the threshold for giving one away. A node that lacks data now draws from all nodes above the mean. Holding its ranges back for it would save their second copy, but leave them with two replicas for many times as long.

## Every rebuild had two sources

Among 228 storage nodes with two cores and 14 GB each (3aedd9e), an erased node refilled at 51 MB/s for a minute, and after the second at 4 to 6 MB/s. Seven minutes after the loss, 27 ranges still lacked a replica.

The rebuild was slow, not stuck. No learner was replaced, and 17 learners kept receiving pages, 13 to 18 MB/s in all. Only two nodes were busy when nothing else ran, each at 0.41 cores. They had the erased node's position in the other zones. Scattering took the nodes in a fixed order, so equal zones formed fixed groups of three, and only ranges that balancing had moved had other sources. The remaining copies shared those two, so hardly any ended.

A comparison of replicas ran during the last four minutes, and the cluster's rate fell from 48 to 14 MB/s. That is what two sources give with 3.6 MB pages when every pause is at its limit of a second. Either the budget was at its minimum, perhaps through the latency signal that was since deleted, or the comparison made each page take a third of a second. No metric records the budget.

Each node's next turn is now delayed by a random part of a cycle. In the placement model, with 49 replicas a node and no balancing:

| Largest delay | Sources of a node, 60 and 228 nodes | Share of its ranges on the busiest source | Replicas a node |
|---|---|---|---|
| None | 2, 2 | 100%, 100% | 49 to 50 |
| **A sixth of a cycle** | 25, 58 | 24%, 10% | 48 to 51 |
| A quarter | 32, 66 | 18%, 9% | 47 to 51 |
| A third | 35, 70 | 15%, 8% | 47 to 51 |

The refill was not measured again on separate machines. Below 24 nodes the delay was less than one turn, so the groups remained [until later](refill-rate.md#sources). Longer delays gave 12 nodes between 2 and 5 ranges of a small table, instead of 3 or 4.

More groups have a price. Three nodes of different zones that fail together more often share a range, though fewer ranges and for a shorter time. Two slow nodes more often share one too, which throttles commits.

The change exposed a second fault. Uneven growth of a small data set made nodes count as lacking data, and the test against such moves failed with five of eight other seeds in the fixed order too. Below 4 GiB a node must now also lack replicas, and all eight pass.

## Twelve nodes still have two sources

Twelve store processes shared five cores, with 5 GB from `lamina bench --workload history --history 3500000`, ranges of at most 32 MiB, and no load. Three nodes were erased in turn, and restarted after 1.5 s. Times run from the restart until no range lacked a replica. CPU time includes the idle use of 0.04 cores a node.

| Copied, MB | Seconds | MB/s | Sources, CPU ms per MB | Receiver, CPU ms per MB |
|---|---|---|---|---|
| 262 | 10.7 | 24 | 44 | 4.6 |
| 265 | 8.9 | 30 | 39 | 3.6 |
| 269 | 7.1 | 38 | 34 | 3.5 |

In a fourth run, with a profiler, on a new cluster that had been idle for 25 minutes, the erased node copied 74 MB and other nodes 259 MB, in 12.5 s.

**The target of 150 MB/s is missed, and about three of the five cores were idle.** Only two sources worked in each run. Each builds pages on one thread, so together they can give 45 to 60 MB/s. They started at half a core each, probably because the budget rises from 2%.

Building pages is 82% of a source's profile: 35% reads rows, 24% is Zstandard, and 20% is the rest of the table writer. So cheaper compression cannot close the gap. 150 MB/s needs five to seven cores of sources: either more sources below 24 nodes, or sending stored blocks unchanged. Neither is built.

With `GOMAXPROCS=8 STORE_NODES=12 HISTORY=6000000 test/measure/repair` on 32 cores (1fb785f), 454 to 478 MB took 5.2, 21.3 and 24.1 s from the first page until the cluster was whole. Write p99 was 20 to 22 ms in the first 5 s. That time includes any balancing move that follows, and the spread is not explained.
