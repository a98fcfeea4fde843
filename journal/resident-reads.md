# Reading tables through resident metadata

## Problem

In production almost no data fits in memory. One store node of 0.3.0 with 30 million payments (14 GB) in 800 MiB spent 488 µs of engine CPU per payment and replica, against an estimated limit of 48. Two thirds of that was reads, and it read 52 kB from the disk per payment. A profile showed three causes:

1. **A Query read a block of every sorted run.** One by order id returned one row from 3.2 blocks, one after another.
2. **Each miss of the page cache repeated the whole operation,** 3.8 times for that Query, and each attempt built Pebble's iterators again. Allocation was 13% of the read CPU, opening table iterators 16%, and decompression only 6%.
3. **A restart lost the key filters,** for about three hours at full size.

Pebble cannot pin indexes and filters in memory, and its first read of a table opens it on the caller's thread, which could be the event loop.

## Method

`test/measure/large-storage-node` runs one store node, which applies every write and serves every read, in a memory cgroup. `test/measure/summarize-storage-cost` divides its counters and its profile by the payments. The data was loaded through commits by 0.3.0, with 250,000 accounts. The load is `peak` at 1,000 payments a second, and every sample starts 6 or 10 s after a restart with an empty page cache. These runs end before the benchmark's final checks.

## Result

Both series compare 0.3.0 with and without this change to package `storage` (0abc912), in three alternating pairs. Just after a restart, 0.3.0 also lacks its key filter of the items.

**A quiet 32-core machine,** with 22 million payments (10.4 GB) and 185,000 accounts in 600 MiB, three cores for the store node, and samples of 13 s from 6 s after the start. Each run began from the same files, and none compacted.

| Per payment | 0.3.0 | Resident reads | Ratio | Target |
|---|---|---|---|---|
| Read CPU, µs | 804, 671, 806 | 264, 231, 315 | 0.33, 0.34, 0.39 | 0.4 |
| Whole process, µs | 1,121, 1,021, 1,060 | 902, 997, 970 | 0.80, 0.98, 0.92 | 0.6: **missed** |
| Of that, messages, log, sequencer and scheduler | 173, 160, 150 | 387, 607, 482 | | |
| Read messages | 0.39, 0.38, 0.40 | 1.7, 2.5, 1.3 | | |
| Disk read, kB | 46, 50, 46 | 16.5, 16.7, 16.3 | | 20 |
| Read p50, ms | 13.1, 12.0, 12.3 | 2.2, 2.0, 3.6 | | |
| Read p99, ms | 31, 32, 27 | 6.5, 13, 28 | 0.21, 0.41, 1.04 | A third: met once |
| Write p99, ms | 46, 46, 40 | 12, 25, 38 | 0.27, 0.54, 0.95 | A half: met once |

The client's tick follows the latency, so faster replies made three to six times as many messages, which took back most of the saved CPU.

A second node ran beside it with 0.3 GB, all in memory, at 2,000 payments a second. Its CPU fell from 306, 265 and 308 µs per payment to 223, 232 and 275. Its read p99 was 9.7, 6.8 and 8.5 ms before, and 5.9, 9.7 and 22 after. The tails of the two independent nodes rose in the same runs, which suggests a cause in the machine, but we did not find it.

**A busy machine,** with the 14 GB, two cores for the store node, samples of 20 s, and a load average of about 250. That keeps the batches large, and inflates the latencies, those of 0.3.0 most.

| Per payment | 0.3.0 | Resident reads | Ratio | Target |
|---|---|---|---|---|
| Read CPU, µs | 955, 1,093, 843 | 359, 386, 321 | 0.38, 0.35, 0.38 | 0.4 |
| Whole process, µs | 1,431, 1,465, 1,213 | 663, 714, 665 | 0.46, 0.49, 0.55 | 0.6 |
| Of that, compaction | 106, 0, 25 | 0, 1, 16 | | |
| Disk read, kB | 58, 52, 52 | 18.6, 18.3, 18.3 | | 20 |
| Read p99, ms | 885, 1,671, 737 | 70, 86, 164 | | A third |
| Write p99, ms | 983, 1,737, 786 | 96, 113, 188 | | A half |

Samples this short have less than the steady share of compaction. Two other runs with bursts of it read 24 and 43 kB. The summaries of the tables existed; the first start after an upgrade builds them, and meanwhile read 113 to 170 kB per payment for about a minute.

## Each part's own gain

From a prototype, in µs per payment at 750 payments a second. Each row adds to the one above, and each figure is one run.

| Change | Point reads | Scans | Disk kB |
|---|---|---|---|
| 0.3.0 | 295, 327 | 488, 365 | 48 |
| Resident indexes and key filters | 130 | 421 | 47 |
| Scans through them | 132 | 245 | 41 |
| A filter of partitions in each table | 137 | 182 | 25 |
| Each table's highest sort key, and tables read only when needed | 153, 197 | 129, 155 | 18 |
| *Rejected:* 4 KiB blocks above level 5 | 152 | 174 | 23 |
| *Rejected:* those blocks uncompressed | 138 | 154 | 22 |
| *0.3.0 with everything in memory* | *94* | *59* | *0* |

A tiered engine of our own would have rewritten 1.8 to 2.9 kB per payment instead of 4.6, which saves about 30 µs. But with 30 sorted runs the disk reads rose from 17 to 32 kB. So Pebble still writes and compacts.

## Decisions

**One view for all snapshots.** The prototype gave each snapshot its own list of tables, in which the newest entry of a key is its state. That is simpler, but a snapshot then keeps compacted files open, and on a full disk the flush that would end it waits for their space. The view now follows the compactions, and a read compares sequence numbers.

**One attempt on the event loop.** We built both designs, and e4e9468 has the repeated attempts. The machine's load average was over 100, so the latencies could not be compared.

| After a miss | Read CPU, µs per payment | Messages that leave the loop |
|---|---|---|
| The loop repeats the operation up to five times | 312, 299 | 7%, 9% |
| **A worker finishes the message** | 333, 347 | 63%, 55% |

The worker costs about 35 µs more, a twentieth of the process. It has no retry timer, which the slowest 1% of the prototype's messages waited for a third of their time. It also continues a scan that the loop would restart at each miss.

**Summaries are side files, built on demand.** As a table property a summary would be cheaper to write, but Pebble keeps the properties of each open table in the Go heap, outside any budget, and released tables would need side files anyway. A table that no Query reaches gets none. The cost is one more scan of the table: 18 to 37 µs per payment beside 133 to 247 of compaction. The first start on 14 GB of 0.3.0's tables spent over 11 CPU-seconds on them, at half a core.

**A small cache of blocks.** With all the remaining 112 MB for decompressed blocks, the node read 19.3 and 20.8 kB per payment. With 29 MB it read 17.7, at equal CPU, because the page cache holds compressed blocks. So the cache shrinks twice as fast as the metadata grows. Once full, it admits a block at its second miss.

**Separators share their prefixes.** That took the metadata from the prototype's 175 MB to 121, or 0.85% of the tables.

**A scan starts its likely reads together.** In `BenchmarkScan`, a cold scan of six overlapping runs fell from 878 µs to 356, 456 and 451. Pebble takes 780 to 970. Tables whose bounds follow the known rows are left alone, so a Query of the newest rows reads nothing extra. With all blocks cached the first version was up to a quarter slower than Pebble; a sorted queue of the runs made them equal.

**A copy does not list the tables.** That takes 0.9 µs a table (`BenchmarkRefreshView`), or 120 ms for each page of a terabyte's refill. The copy marks its span as stale instead.

## Checks

`TestResidentReadsMatchPebbleAndModel` compares both readers with a model, through ingestions, copies, excises, range clears, compactions, old snapshots, restarts with small budgets, damage and read errors. Of 15 deliberate faults in the reader it and the test of summary files found 13. The other two, at the bounds of a table with a range clear, led to `TestRangeClearAppliesExactlyWithinItsTable`. Two later ones also passed all tests: a summary that ignores a read error, and a copy that does not wait for a refresh. `TestFailedLoadOfMetadataHidesNoRow` and `TestCopyDuringARefreshIsVisible` find them.

The prototype failed four tests of package `storage`:

| Test | Cause | Now |
|---|---|---|
| `TestDiskReadsOfOneCallOverlap` | Its cache of 1,024 blocks ignored the budget and held all the test's data | Passes unchanged |
| `TestResultsKeepTheirOrderAroundAColdRead`, `TestWorkerWaitsForAnExecutionSlot` | With its copies of stored tables, loading a table cached its first block, so no read was cold | Pass unchanged |
| `TestReadsLeaveTheLoopWhileATableIsUnreadable` | It repeated a failed read through Pebble, and so hid the failure | The failure is returned and reported. The loop never calls Pebble, so it need not give up its reads. `TestLoopServesReadsWhileAReadOfATableFails` replaces the test |

## What stands in the way

- **Small messages** cost more than the reads on a node with idle cores, as above.
- **System calls** are 30% of the read CPU, and filter probes, which miss the CPU's cache and TLB, 10%. Batched direct reads cost 10 µs each instead of 45 in a separate measurement.
- **A message waited for its coldest scan,** until such reads were [deferred](deferred-reads.md). Compactions were [paced later](compaction-pacing.md).
- **Beyond the budget, reads fall back to Pebble with a small cache.** At 30 times the memory, 525 tables were not resident. Reads took 971 µs against 0.3.0's 1,426, in one run each, in which both were overloaded.
- **Each flush and compaction lists all tables.** A background refresh pauses for four times its duration, up to 1 s.

## Final comparison

001c9dbe and 0.3.0 ran alternately on a quiet 32-core machine: 20 million payments (9.4 GB) in 500 MiB, `--cache-size 250MiB`, three cores, 1,000 payments a second, samples of 20 s from 8 s after a restart with an empty page cache. Each sample had a flush and 0.5 kB of compaction per payment. The runs end before the benchmark's final checks.

| Per payment | 0.3.0 | 001c9dbe | Ratio | Target |
|---|---|---|---|---|
| Read CPU, µs | 795, 656, 784 | 325, 312, 274 | 0.41, 0.48, 0.35 | 0.4: met once |
| Whole process, µs | 1,067, 1,111, 1,121 | 1,348, 1,315, 1,280 | 1.26, 1.18, 1.14 | 0.6: **missed** |
| Of that, messages, log and sequencer | 127, 270, 158 | 722, 699, 730 | | |
| Read messages | 0.39, 0.39, 0.38 | 6.4, 6.4, 6.5 | | |
| Disk read, kB | 54, 54, 54 | 16.5, 16.6, 16.5 | | 20 |
| Read p50 / p99, ms | 11 / 30, 12 / 58, 12 / 32 | 0.8 / 7.3, 0.8 / 6.3, 0.7 / 5.4 | 0.25, 0.11, 0.17 | A third |
| Write p50 / p99, ms | 17 / 51, 18 / 90, 19 / 50 | 2.8 / 14, 2.8 / 13, 2.6 / 12 | 0.28, 0.14, 0.24 | A half |

A second node ran beside it with small data in tmpfs, at 2,000 payments a second. It took 247, 250 and 240 µs against 257, 262 and 274. Its write p99 was 9 ms against 13 to 14, and its read p99 5 against 10 to 11.

**The process takes more CPU time than in 0.3.0.** A client of a one-node store gathers nothing below 24 concurrent calls, which fast replies no longer reach. So it sends 16 times the read messages, and each small commit costs a lone voter its syncs. That buys the latency above with idle cores.

On a busy machine, at 1,600 payments a second and 10.3 GB in 545 MiB, it sent 0.8 read messages. The process then took 753, 796 and 784 µs against 1,123, 890 and 1,026, or 0.67 to 0.89 times. Those samples had 10 to 12 kB of compaction per payment against 1 to 3: 0.3.0 finished the pending compaction in the warm-up, and pacing spreads it into the sample. They read 29 to 31 kB against 45, and had a read p99 of 78, 168 and 279 ms against 1,180, 70 and 205. **So neither 20 kB nor the latency is established during compactions.**

**No setting changed,** because the profile is flat. With 8.6 kB of compaction, a payment took 858 µs: 65 for `preadv2`, 63 to decompress blocks, 15 for filters, 110 for compaction, and 70 for the lone voter's writes. The applier took 2.1 µs a key: 62% for the write buffer's inserts, 15% to decode, 12% to sample the load and 7% for the empty spans. Only the search for split keys, 3% of a young cluster's store nodes, is now skipped for ranges below the size limit. Its gain was not measured separately.
