# Latency and CPU on one machine

## Problem

At 60,000 calls a second on 32 cores, `baseline` had a read p99 over 100 ms against a gate of 10, and about 400 payments per CPU-second against a goal of 500. Run-queue statistics, profiles and Pebble's event log showed five causes.

1. Ten processes each ran 32 threads. On average 45 threads waited for a core while 7 cores were idle, and an API node's stop-the-world pauses took 19 ms.
2. Each range move forced a tiny flush, and four flushes made Pebble rewrite the database. On separate machines, a storage node that received 5 MB/s spent 1.6 cores on compactions.
3. Skiplist inserts were 21% of the store's CPU, on the goroutine that reads wait for. See [the write buffer](write-buffer.md).
4. Ticks of 1 ms cost 10 cores at 5,000 calls a second. A message costs about 70 µs here, with the wake-ups on both sides.
5. Page faults are expensive in a virtual machine, and there were 50,000 a second.

## Total

`baseline` and a263392 alternately; one million accounts, 60,000 calls a second, 30 s.

| | Payments per CPU-second | Write p99 (ms) | Read p99 (ms) |
|---|---|---|---|
| `baseline` | 411, 395, 401 | 184, 205, 147 | 117, 129, 100 |
| a263392 | 499, 494, 504 | 31, 25, 25 | 13.1, 10.8, 11.0 |

These three miss the read gate. Other runs of the same code pass it; [the docs](../docs/performance.md#one-machine) list them all. The CPU gain looks small because `baseline` was queueing, which enlarges batches.

## Each change against its parent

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

Hedging was a wrong guess: 4 of 1,000 read messages are repeated. So was the disk as the main cause; on tmpfs, read p99 was still 15 ms.

Commit 824ae36 left a new leader's record interval at zero, so its first record could repeat a version. The simulated tests caught it, and it was fixed minutes later.

## What remains

A read waits twice, for its version and for storage; overlapping them was not tried. At full size, point reads of flushed data are 18% of a storage node's CPU, because each probes every level-0 sublevel.
