# The cost and pauses of a storage node

## Problem

At full size a storage process used 2.5 cores, and the goal was 1.5. Its profile had reads at 30%, compactions at 21%, the memtable and its flush at 10% and the applier at 9%. Most of that is CPU cache misses, which took about 350 ns each on the busy machine. Its memory also grew without end, and ranges moved throughout the peak.

Three storage nodes have the load of a full-size one at 39,000 calls a second. Each applies all writes but serves a third of the reads.

All local figures are from a shared 32-core EPYC virtual machine whose speed varied by a factor of two. So variants ran at the same time, and only figures of one run compare.

## A losing design: our own engine

Commits 786e345 to fa2607e replaced Pebble with a size-tiered LSM tree of about 1,800 lines. It had no versions in keys, cut range clears out of older tables, and merged one table at a time. bf5db0d removed it. **It was cheaper, but a storage engine is general plumbing, and a ledger's 280 GB per node should rest on a maintained, widely used one.**

`BenchmarkPayments`, CPU µs per payment, with three times today's reads. Each row is one run.

| Commit | Change | Parent | Change |
|---|---|---|---|
| 786e345 | The engine instead of Pebble | 184 | 125 |
| e462514 | B+ tree in the write buffer | 132 | 117 |
| 0f20c73 | Filter pages selected by hash | 117 | 120 |
| e82d50c | Wider merges | 120 | 115 |
| e7e2fde | Blocks that overlap nothing are copied | 115 | 109 |
| | 4 KiB blocks instead of 8 | 109 | 110 |
| 770685b | Prefetch instructions | 104 | 94 |
| 786143c | Cached blocks are searched in place | 94 | 90 |

Side by side in one cluster, for 90 s at 30,000 calls a second, 786e345 used 0.77 cores and 1.6 GiB, and Pebble 1.04 cores and 2.3 GiB.

## On Pebble

`BenchmarkPayments` with 1.2 million payments, which are four minutes of one node's load, and the heap settings of a store node. Each row's parent is the row above.

| Commit | Change | CPU µs per payment | Applier µs | Compacted GiB |
|---|---|---|---|---|
| | (start) | 195, 142, 131 | 36, 24, 19 | 3.7, 3.5, 3.9 |
| bf5db0d | B+ tree that 16 keys descend together | 200, 138, 127 | 27, 20, 15 | 4.3, 3.3, 3.5 |
| 5448d0e | The buffer is ingested; no memtable or hash index | 228, 161, 147 | 31, 21, 17 | 6.8, 5.8, 5.8 |
| 7f33e05 | One filter per key class for absent keys | 184, 141, 117 | 30, 22, 17 | 5.4, 4.2, 4.3 |
| 62f4e31 | Successive flushes end files at the same keys | 162, 124, 106 | 31, 23, 17 | 3.2, 3.0, 3.0 |

The total is 12 to 19%. Ingestion alone was a loss: it halved the cost of a flush, but Pebble aligns the files of its own flushes, and ours were not aligned. The filter's gain is overstated, because that run ended sooner and left compactions undone. The tree shortens the applier's work, but its total gain is within the noise.

| Tried, one run each | Result |
|---|---|
| Value separation with memtables | 168 against 172 µs. Compactions fell by a quarter, and point reads rose by 15%. |
| Value separation with ingestion | 156 against 154 µs. Pebble separates the values of its own flushes, but mostly not those of ingested files. |
| Compaction at 12 sublevels instead of 8 | 143 against 147 µs. |
| 8 KiB blocks and 1 MiB index blocks | 164 against 154 µs. |
| Row blocks with Snappy | 131 against 147 µs, but 0.95 against 0.97 cores in a cluster. Not worth an older table format. |
| The same with 4 KiB blocks | 1.03 cores, and 27% more disk. |

### In a cluster

One run of 13 minutes at 39,000 calls a second, with 2.1 million accounts, 60 s of stream retention and a different build on each storage node. It had no violation. Its 19 cores were overloaded, so its latencies mean nothing, and the nodes served unequal shares of the reads.

| Build | Reads/s | Cores, seconds 30 to 90 | Cores, whole run | Write amplification | MiB resident at 5 and 13 minutes |
|---|---|---|---|---|---|
| Start | 24,400 | 1.94 | 2.35 | 5.5 | 3,200 and 3,882 |
| b2611a5 with a malloc arena per thread | 32,800 | 1.37 | 2.21 | 5.2 | 2,722 and 3,137 |
| b2611a5 | 27,300 | 1.41 | 2.15 | 4.9 | 2,450 and 2,431 |

**So the goal is met only in the first minutes.** After ten, compactions take 0.6 cores and reads 0.85, because each round rewrites a base level of about 2 GiB and more blocks miss the cache. Flushing every 20 s should nearly halve the compactions at the same read cost. It was not tried; it doubles the write buffer and the replay after a restart.

## Memory

The Go heap was level, and the growth was in glibc. Pebble allocates each cached block with malloc on whichever thread reads it. One arena for all threads ended the growth in the run above.

## Pauses

Three causes were removed. Their separate gains were not measured.

- The applier called Pebble's `Metrics` twice a second, which waits for any manifest sync.
- The first access to a huge page takes up to 14 ms in these virtual machines, and fell on a read. A goroutine now maps the C heap ahead of its growth.
- Nodes that were loaded together compacted together, on two cores each.

f3ca762 and b2611a5 alternately on a quiet machine: 3 API and 3 store nodes, a million accounts, 39,000 calls a second, 40 s.

| | f3ca762 | b2611a5 |
|---|---|---|
| Payments per CPU-second of all servers | 534, 559, 586 | 554, 588, 604 |
| Read p99 / p99.9 at the client (ms) | 9.0 / 14.1, 6.4 / 9.2, 6.3 / 8.5 | 6.4 / 9.0, 6.1 / 8.5, 6.1 / 8.1 |
| Write p99 / p99.9 at the client (ms) | 17.9 / 37, 15.1 / 41, 15.1 / 48 | 15.6 / 56, 15.1 / 47, 14.9 / 46 |
| Read messages over 3.2 ms, of about 100,000 | 618, 26, 4 | 27, 11, 4 |
| Apply steps over 1.6 ms, of about 50,000 | 66, 48, 37 | 130, 67, 60 |

Both now have a p99 under 1.6 ms and a p99.9 under 3.2 ms. Steps became slower, because the buffer is ten times larger.

## Placement

| Finding | Change | Evidence |
|---|---|---|
| Small, unevenly growing data kept ranges moving | Bytes count from 4 GiB a node | 24 moves in two minutes in the model, now 0 |
| A gained range invalidated every slice in flight | Its mutations and copy start 200 ms later | 700 to 5,000 pulled slices a second at full size, then none |
| 137 ranges of a new table still moved after 45 s | Eight finished copies cause a flush | Not measured |
| A copy doubled a busy node's writes | Those writes count towards the copy rate | Not measured |
| A dropped table's ranges merged only if they had held 32 MiB, with a 10-minute wait per halving | Replicas report the clear, and the wait is paid once | Model test |

## Guards and their tests

Each guard was removed in turn, and the test beside it failed.

| Guard | Test |
|---|---|
| A copy waits until the range's mutations are applied | `TestSliceCutJustBeforeAGainNeedsNoPullAndTheCopyFillsItsGap` |
| A lost range's mutations stop at once | `TestRangeThatReturnsHasNoStaleRows` |
| A filter gets the keys of its scan and of each flush (two) | `TestKeyFilterHidesNoRowWhileItIsBuiltAndRebuilt` |
| A filter is used only after its scan | `TestKeyFilterIsNotUsedWhileItsScanIsInProgress` |
| Range clears are cut at the ends of a flush's files | `TestReadsMatchModelAtEveryVersion` |

The simulation found a busy loop: a closing node with a full disk retried a compaction with no delay while its last flush synced. The first guess, corrupt input, was wrong, and its fix passed one run by chance.
