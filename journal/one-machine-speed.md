# Latency and CPU on one machine

## Problem

At 60,000 calls a second on 32 cores, `baseline` had a read p99 over 100 ms against a gate of 10, and about 400 payments per CPU-second against a goal of 500. Run-queue statistics, profiles and Pebble's event log showed five causes.

1. Ten processes each ran 32 threads. On average 45 threads waited for a core while 7 cores were idle, and an API node's stop-the-world pauses took 19 ms.
2. Each range move forced a tiny flush, and four flushes made Pebble rewrite the database. On separate machines, a storage node that received 5 MB/s spent 1.6 cores on compactions.
3. Skiplist inserts were 21% of the store's CPU, on the goroutine that reads wait for. See [the write buffer](write-buffer.md).
4. Ticks of 1 ms cost 10 cores at 5,000 calls a second. A message costs about 70 µs here, with the wake-ups on both sides.
5. Page faults are expensive in a virtual machine, and there were 50,000 a second.

## Total

Each pair of commits ran alternately, three times each, on a 32-core virtual machine: 3 API and 6 store nodes, one million accounts, 60,000 calls a second, 30 s after 5 s of warm-up. [The docs](0.1.0/one-machine.md#one-machine) have the commands. Each commit used its own generator. Each pair had a new virtual machine with 32 GiB of memory touched beforehand, so only rows of one pair compare.

Steal time is how long the virtual cores waited for the host, summed over a whole run of 43 to 53 s, or 70 to 88 s in pair 5. No run had a violation or a refused attempt.

| Pair | Commit | Payments per CPU-second | Write p50 (ms) | Write p99 (ms) | Read p50 (ms) | Read p99 (ms) | Steal time (s) | Runs inside the gates |
|---|---|---|---|---|---|---|---|---|
| 1 | `baseline` | 412, 412, 393 | 33.8, 42.0, 22.5 | 131, 737, 92 | 19.5, 25.1, 12.0 | 86, 655, 66 | 33, 67, 9 | 0 |
| 1 | 703eaa0 | 543, 575, 572 | 11.5, 10.5, 10.2 | 22.5, 18.9, 17.9 | 3.5, 3.2, 3.1 | 8.5, 7.3, 6.7 | 18, 3, 2 | 3 |
| 2 | f02a8a9 | 552, 512, 518 | 32.8, 18.9, 12.3 | 79.9, 55.3, 28.2 | 12.8, 7.0, 4.6 | 49.2, 24.6, 12.5 | 361, 141, 37 | 0 |
| 2 | 703eaa0 | 571, 535, 553 | 24.1, 12.3, 12.5 | 52.2, 24.1, 32.3 | 6.9, 3.8, 3.8 | 20.0, 9.2, 10.2 | 241, 43, 70 | 1 |
| 5 | `baseline` | 390, 415, 387 | 2,032, 221, 22.5 | 2,359, 2,163, 98 | 2,032, 188, 12.0 | 2,228, 2,097, 62 | 419, 162, 3 | 0 |
| 5 | f64c268 | 602, 583, 661 | 12.5, 11.8, 10.0 | 30.7, 50.2, 15.9 | 3.9, 3.8, 3.0 | 11.5, 19.5, 5.9 | about 120, 85, 1 | 1 |

Pair 5 ran for 60 s with verified signatures. f64c268 does 54% more payments per CPU-second than `baseline` by the medians, and 71% more in the quiet round. `baseline` did not hold the rate in the other two.

By the medians, 703eaa0 does 39% more payments per CPU-second than `baseline`, although `baseline` was queueing, which enlarges batches. It does 7% more than f02a8a9, which precedes the work on [network latency](network-latency.md) and [storage cost](storage-cost.md). That figure is uncertain: the ranges overlap, and the host withheld 1 to 7.5 cores. Latency in pair 2 rises with steal time, so it does not establish a gain.

Two earlier comparisons:

| Pair | Commit | Payments per CPU-second | Write p99 (ms) | Read p99 (ms) |
|---|---|---|---|---|
| 3 | `baseline` | 411, 395, 401 | 184, 205, 147 | 117, 129, 100 |
| 3 | a263392 | 499, 494, 504 | 31, 25, 25 | 13.1, 10.8, 11.0 |
| 4 | f02a8a9 | 592, 579, 611 | | |
| 4 | f3ca762 | 621, 610, 639 | | |

Pair 3 had the same accounts, rate and duration, and misses the read gate. In pair 4 the host withheld 7 to 11 cores and read p99 was 164 to 2,163 ms, so its latencies are unusable and its CPU figures are those of an overloaded cluster.

## Network changes against their parents

The method of pairs 1 and 2, with 300,000 accounts and 12 s. A whole run took 21 to 23 s. All runs passed the gates. [Network latency](network-latency.md) has the reasons for these changes.

| Commit | Change | Payments per CPU-second | Write p50 (ms) | Write p99 (ms) | Read p50 (ms) | Read p99 (ms) | Steal time (s) |
|---|---|---|---|---|---|---|---|
| 8b76321 | (parent) | 624, 614, 632 | 9.5, 9.5, 9.5 | 14.9, 15.1, 14.6 | 3.3, 3.4, 3.3 | 6.5, 6.7, 6.7 | 1.8, 0.6, 0.4 |
| 1ba793d | A read overlaps its read version | 645, 654, 647 | 10.2, 10.2, 10.2 | 14.9, 15.1, 15.1 | 2.9, 2.9, 2.9 | 5.6, 5.6, 5.5 | 0.6, 0.3, 0.3 |
| 5fb8d98 | (parent) | 591, 589, 623 | 10.5, 10.8, 10.2 | 17.4, 23.6, 18.4 | 3.1, 3.1, 2.9 | 6.7, 7.3, 6.4 | 5.1, 4.7, 0.5 |
| 7a76b6d | Every large payload is compressed | 584, 573, 596 | 10.5, 11.0, 10.5 | 16.9, 19.5, 18.9 | 3.1, 3.2, 3.0 | 6.7, 7.2, 6.5 | 2.8, 4.9, 0.7 |

The overlap lowers read p50 by 0.45 ms and read p99 by 1 ms, and gains 4% in payments per CPU-second. It also raises write p50 by 0.8 ms, for a cause that was not investigated.

Compression loses 1 to 4% against the preceding parent run, with overlapping ranges, and shows no latency gain on loopback. f2c05fd keeps it only for other hosts. With one million accounts for 20 s, that gave 598, 593 and 608 payments per CPU-second against 571, 580 and 584, and all six runs passed the gates. Sending slices outside the lock that appends wait for (32a5914) was not measured by itself.

Pushing slices inside each zone (8b76321) and hedging at twice the mean (382ada6) were not measured against their parents on one machine.

## Earlier changes against their parents

100,000 accounts, 40,000 calls a second, 3 s after 3 s of warm-up, in three rounds over all commits. Each row's parent is the row above. In runs marked * the host withheld 1 to 6 cores, which raises latency and also payments per CPU-second. Differences under 3% are noise.

| Commit | Change | Payments per CPU-second | Read p99 (ms) |
|---|---|---|---|
| 471cf86 | (start) | 311*, 263, 254 | 84*, 14.6, 14.1 |
| 9552eaf | Write buffer | 330*, 274, 263 | 127*, 279, 11.5 |
| 9587f39 | Heap ballast, huge pages, descriptor table | 331*, 268, 277 | 156*, 9.0, 7.3 |
| d27838c | Compressed batches and slices | 327*, 277, 276 | 47*, 9.7, 7.4 |
| c2d5b3b | (other work, and the storage changes below) | 331*, 284, 291 | 160*, 7.8, 7.2 |
| b73f0ef | A write's read does not flush early | 324*, 295, 293 | 113*, 7.8, 7.2 |
| ee6a42f | Store: larger malloc steps, GC at 40% | 292*, 302, 291 | 14*, 7.4, 7.3 |
| 25868b6 | (other work, with commit-time add) | 298*, 297, 298 | 14*, 7.7, 7.2 |
| 824ae36 | Order records every 2 ms | 302*, 310, 311 | 11*, 7.4, 8.5 |
| a5e1309 | Client tick of 2 ms | 330, 332, 348 | 11.3, 9.2, 7.7 |
| 2d9127b | One read flush per tick | 332, 346, 351 | 13.1, 7.9, 8.2 |
| 5cca82d | A batch every second tick | 349, 372, 376 | 11.8, 9.0, 7.6 |
| e371f96 | No repeated Raft acknowledgements | 348, 368, 382 | 10.2, 8.7, 9.7 |
| 083ce77 | (other work) | 358, 384, 384 | 10.5, 7.9, 8.1 |
| 37b52c3 | Four threads per node | 449, 481, 466 | 8.1, 6.3, 6.8 |
| 4ced8ee | Pooled batch buffers | 457, 473, 463 | 8.1, 6.8, 6.8 |
| 34ef326 | Separate pool for large responses | 453, 477, 449 | 7.3, 6.4, 7.2 |

The four pacing changes from 824ae36 to 5cca82d gain 26% and cost 2.4 ms of write p50 and 0.9 ms of read p50. Compression, the acknowledgements and the two pools show no gain on loopback. They stay for what they remove: two thirds of the log's bytes, a quarter of the Raft messages, and about a quarter of the allocated bytes. S2 shrank 20 kB of mutations to 30% at 1.0 ns per byte; Zstandard reached 23% at 3.2 ns.

One million accounts, 60,000 calls a second, 20 s:

| Change | Payments per CPU-second | Read p99 (ms) | Decision |
|---|---|---|---|
| (start) | 530*, 486, 484 | 50*, 8.7, 8.5 | |
| Each node on its own five cores | 511, 528, 533 | 12.5, 8.7, 8.1 | Kept |
| ... and compactions paced to a quarter of a core | 530, 523, 519 | 9.5, 8.7, 9.2 | Removed; it is in 747bc68 |

Thread shares and core affinity belong to `lamina cluster`. They do nothing for nodes on separate machines.

Storage changes, measured on 14 cores of a busy machine:

| Commit | Change | Measure | Parent | Change |
|---|---|---|---|---|
| db9725e | Balancing moves wait for the periodic flush | Payments per CPU-second, 25,000 calls/s, 30 s | 328, 330, 321 | 317, 326, 319 |
| d89b8e6 | Compaction at eight sublevels | the same | 317, 326, 319 | 325, 321, 326 |
| 1ca65c8 | Table files written in 256 KiB pieces | CPU µs in `BenchmarkPayments` | 162, 169, 157 | 164, 157, 149 |
| c2d5b3b | Set-associative index of recent writes | the same | 164, 157, 149 | 155, 155, 148 |

So the first two show no gain by themselves at that rate. At 60,000 calls a second the six commits from db9725e to ee6a42f together took the store from 12.3 and 12.4 cores to 9.3 to 10.2 in four 8 s runs, partly by postponing a compaction beyond the run.

## What did not work

| Attempt | Result |
|---|---|
| Profile-guided optimization | 439 and 451 payments per CPU-second with it, 457 and 449 without. Not committed. |
| `O_DIRECT` or `O_DSYNC` for the logs | With 11 writers, 0.23 ms per sync, the same as overwriting through the page cache. Appending takes 0.56 ms, so writes are about 1 ms slower until segments are first recycled, after some 20 s. |
| A tick of 1.2 ms (one run) | 474 against 507, and the same read p99. |
| Three threads per node (one run) | The same CPU, and write p99 of 31 to 36 ms against 27 to 36. |
| `GOGC=400` and six store threads (one run) | 509 against 512, with three times the API memory. |
| Writing frames on the sender's goroutine (settings switched inside two runs) | 2 to 3% less store CPU and 0.2 to 0.3 ms per read message. Not committed: a full socket would block the sender. |
| Running small reads on the connection's goroutine (the same method) | 2% less store CPU, but 0.6 ms more per read version. |
| Sending the batch in the middle of a tick (the same) | No gain. |
| Order records every 3 ms (the same) | 3% less store CPU for 0.6 ms per write. |

Hedging was a wrong guess: 4 of 1,000 read messages are repeated. So was the disk as the main cause; on tmpfs, read p99 was still 15 ms.

Commit 824ae36 left a new leader's record interval at zero, so its first record could repeat a version. The simulated tests caught it, and it was fixed minutes later.

## What remains

- A read now overlaps its read version, but a read of a recently written prefix still takes a second round trip. See [network latency](network-latency.md#a-read-in-one-store-round-trip).
- The overlap's 0.8 ms of write p50 is unexplained.
- A filter per key class now answers reads of absent keys. After ten minutes at full-size load, reads still take 0.85 cores of a storage node and compactions 0.6. See [storage cost](storage-cost.md#in-a-cluster). The runs here are too short to include that cost.
- The gates at 60,000 calls a second still fail when the host withholds about a core.
