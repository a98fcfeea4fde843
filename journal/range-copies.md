# Copying ranges as table files, and repairing damage

This replaces the row-by-row copy of [range-moves.md](range-moves.md), and keeps its idea: a page is read at the version that the learner has just applied, and the later mutations are repeated on top.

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
