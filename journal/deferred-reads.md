# Keeping cold reads from delaying hot ones

## Problem

A read message carries the operations of many callers, and was answered when its coldest one had finished. The client's tick follows the latency of those messages, so slow scans also lengthened every other caller's wait for the next tick.

## Options

| Option | Verdict |
|---|---|
| Always send scans and point reads apart | Not built. It adds messages for data in memory, and a cold point read still delays the hot ones |
| Defer a cold operation only if its message has a hot one | Tried, without a commit. Wholly cold messages raised the tick to 16 ms, and hot p99 was 119 ms at 3,000 scans a second |
| **Defer every cold operation** (a0f0cab1) | The node answers the rest at once. The client repeats the deferred ones immediately, scans and point reads apart, so the second round trip overlaps the disk read |

Each of the three kinds of message has its own latency mean and hedge delay. Scans have their own slots at the node and their own overload state, so only scans enter the bulkhead for them. A read from another region is never deferred.

**Small messages exposed a limit.** A node executed four calls per core, each in up to 16 parts. With a short tick, two cores then served only 1,000 of 6,000 scans from a disk of 10 ms. Slots now count parts.

## Result

A draft of `TestColdReadsDelayNoHotRead`, in simulated time: one node with the slots of 32 cores, table reads of 10 ms, and 1,000 hot and 100 cold point reads a second. p99 in ms, without and with deferral:

| Cold scans a second | Hot point reads | Cold point reads | Scans |
|---|---|---|---|
| 100 | 9.7, 0.8 | 10.8, 11.5 | 41, 32 |
| 3,000 | 65, 1.2 | 93, 11.9 | 117, 33 |

`test/measure/large-storage-node` with ceb27503 and 0.3.0, alternately: 7.7 GB in 410 MiB, `--cache-size 200MiB`, two cores, 1,000 payments a second, samples of 20 s from 6 s after a restart with an empty page cache. The machine's load average was 30 to 85, so **the latencies decide nothing.** These runs end before the benchmark's final checks.

| Per payment | 0.3.0 | Without deferral | With it | Ratio; target |
|---|---|---|---|---|
| Read CPU, µs | 779, 799, 934 | 298, 324, 324 | 334, 366, 288 | 0.43, 0.46, 0.31; 0.4 |
| Whole process, µs | 1,382, 1,400, 1,542 | 1,005, 883, 1,073 | 1,036, 1,138, 1,072 | 0.75, 0.81, 0.70; 0.6 |
| Of that, compaction | 1, 6, 1 | 2, 7, 39 | 74, 99, 71 | |
| Garbage collection | 275, 252, 292 | 156, 150, 144 | 167, 144, 135 | |
| Read messages | 0.29, 0.31, 0.26 | 2.6, 0.7, 2.2 | 2.7, 3.4, 3.9 | |
| Those that left the loop | 0.14, 0.13, 0.15 | 0.81, 0.39, 0.79 | 0.19, 0.23, 0.20 | |
| Disk read, kB | 47, 47, 51 | 20, 20, 23 | 26, 29, 26 | 20 |
| Read p99, ms | 184, 1,180, 623 | 56, 160, 78 | 172, 104, 44 | A third |
| Write p99, ms | 279, 1,245, 705 | 92, 125, 172 | 193, 197, 86 | A half |

The compactions fell into the samples with deferral, which adds to their CPU time and disk reads. **On this fast disk deferral shows no gain,** and costs about one message per payment.

A node this small is at its heap limit. With 480 MiB and a higher `GOMEMLIMIT`, collections took under 20 µs in both builds. The ratios were then 0.52, 0.44 and 0.56 for reads, and 0.69, 0.93 and 0.82 for the process, with 20, 28 and 23 kB against 55. With `--cache-size 160MiB` the metadata did not fit: 4.3 reads per payment were deferred instead of 1.3, and reads took 532 µs.

## An overload that the client did not see

A node reported only the wait for a slot. But a worker that computes keeps its processor, so a node without CPU time has its queue in the Go scheduler, and the event loop's replies reported no wait at all. ceb27503 reports the scheduler's wait in both.

One core served 1,500 concurrent `BatchGetItem` calls of 100 keys, on a busy machine, once with each build. In the slowest 2 s before the change, messages took 165 ms and reported 12, and 20% reported the 20 ms that count as an overload. With the change, in 2 s of that overload, they took 263 ms and reported 41, and 64% did. The bulkhead engaged in both runs. **Most of that latency is still not reported;** it is probably in the sockets and the API node.

## What stands in the way

- A sampled message, one in 1,024, and one that has waited 8 ms for its version go to a worker whole, and wait for their cold reads.
- A store with idle cores gets ten times 0.3.0's messages. They, the log and the sequencer take 280 to 400 µs against about 150, which is most of the gap to 0.6.
