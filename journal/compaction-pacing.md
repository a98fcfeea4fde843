# Pacing compactions

## Problem

A node compacts level 0 after about eight flushes, at the full speed of one core, and the levels below follow. At 18 times the memory, one such burst of 46 MB/s raised read p99 from about 14 to 74 ms. The mean need was under 5 MB/s.

## Design

The engine has its own `pebble.CompactionScheduler`. Compactions write at most 12 times as fast as the flushes and copies of the last minute, where they need 4 to 6 times, and run at the background thread priority. A bulk load or a refill therefore lifts the limit by itself. Both end while level 0 is two flushes deeper than its trigger, before copies pause or commits are shed.

The scheduler also delays the next compaction after a failure. That replaced two searches of `debug.Stack()` for names of Pebble's functions. The third recognized the loader of table statistics, which is now any reporter of an error before `TableStatsLoaded` that is neither a failed compaction nor the query of the free space. The first attempt missed that query, and slept in `Open`.

## Result

`test/measure/large-storage-node` with 86868be on a quiet 32-core machine: 1.8 GB in a cgroup of 600 MiB, `--cache-size 64MiB`, two cores, 1,500 payments a second, samples of 25 s. The small buffer makes bursts frequent. The variants ran at the same time, on one disk, so each also felt the others' writes.

| Variant | Read p99 (ms) | Write p99 (ms) | Process CPU, µs per payment | Compacted, kB per payment |
|---|---|---|---|---|
| Unpaced | 14.1, 10.5, 10.0 | 24.6, 21.0, 20.5 | 687, 613, 631 | 7.4, 4.1, 6.2 |
| The rate limit | 12.5, 10.0, 11.3 | 26.1, 19.5, 23.6 | 714, 649, 645 | 10.1, 5.5, 5.3 |
| **The limit and the priority** | 11.8, 7.8, 9.2 | 25.1, 15.4, 18.9 | 744, 645, 689 | 9.6, 4.6, 6.2 |

Read p99 falls by 8 to 26%, for 5 to 9% more CPU, part of which is more compacted bytes in those samples. The limit alone shows no gain here, where it was about 29 MB/s, half of the unpaced speed. **The burst of 74 ms was not reproduced,** so the gain at 18 times the memory is unknown.

One pair of runs beside other programs, at a load average of 150, had a read p99 of 172 ms unpaced and 721 ms paced. Eight later pairs tested the priority alone: one core shared with four busy loops, `--cache-size 32MiB`, 1,500 to 2,000 calls a second, 25 s each, on a busy machine.

| Read p99 (ms) | Five pairs that kept up | Three in which both fell behind |
|---|---|---|
| With the priority | 15, 20, 40, 23, 15 | 1,376, 1,409, 1,311 |
| Without | 9, 15, 16, 21, 14 | 2,490, 2,163, 1,999 |

So on a core that other programs saturate, the priority costs while the node keeps up, and gains once it does not. A probable cause is that the garbage collector waits for the starved thread. Compactions were not starved: read amplification stayed at or below 14 in all runs. Under a bulk load that saturated one core it peaked at 22 with and without the priority, and the load took 54 and 50 s (one run each).

## The cost of flushes and compactions

With `--cache-size 128MiB` and the same load, a payment cost 527 µs: 65 for compactions of 5.0 kB, 27 for the flush and 13 for table metadata, against 202 for reads. Removing both compactions and flushes would save a sixth. A compaction spends a fifth on MinLZ's fastest level, a fifth on system calls, 8% on decompression, and the rest in Pebble's merge and block encoder, where no function exceeds 5%. [Larger level ratios and other cuts](write-amplification.md#what-did-not-help) and [more sorted runs](resident-reads.md#each-parts-own-gain) have been measured without gain, so no setting changed.
