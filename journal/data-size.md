# Runs with large data

The changes are in [stream files](stream-files.md), [disk writes](write-amplification.md) and [cold reads](cold-reads.md). Every figure here is one run, with 60 s of stream retention.

## Ten times the memory

Three store nodes ran on 8-core virtual machines, each in a 1 GiB cgroup with the default cache. A fourth had the API node and the generator. The build was badd89d. The small run had a million accounts; the large one also had `--history 22000000`, which is 11 GB a node. Neither had a violation.

| Data | Calls/s | Measured for | Payments per CPU-second | Write p50 / p99 (ms) | Read p50 / p99 (ms) |
|---|---|---|---|---|---|
| Small | 11,000 | 25 s | 295 | 39 / 84 | 15 / 37 |
| Large | 11,000 | 45 s | 224 | 28 / 54 | 13 / 29 |
| Small | 22,000 | 25 s | 418 | 47 / 96 | 19 / 53 |
| Large | 22,000 | 45 s | 267 | 46 / 135 | 22 / 113 |

**The goal of 90% is missed: it is 64 to 76%.** At the higher rate each node read 60 to 150 MB a second from its disk, and [each block](cold-reads.md#what-remains) costs CPU. The small run's first step was slower than the large one's, so differences in p99 of that size are noise on these machines.

At 22,000 calls a second a node wrote 8.8 kB per payment, and 9.7 over both steps, which include the end of the load's compactions. The scale model gives 8.4 for that memory, rate and size.

The load kept its rate from 1.4 to 10.4 GB a node: 53,000 payments a second in the first full minute, then 61,000 to 67,000. A node's CPU per inserted key rose from 10.7 to 14.3 µs.

An earlier run, before reads yielded and filters grew, was on one overloaded machine and does not compare in detail. Its load fell from 45,000 to 22,000 payments a second, and it answered 12,000 of 22,000 calls a second.

## Endurance

Two API and three store nodes took 41,000 calls a second, which is one node's share of the peak on each. They had an 8 GiB cgroup each, on a machine with a load average of 45 to 175 from other work. The build was 78fa099 with token buckets of 22 minutes, so that the first was due to expire at minute 44; its deletion was not confirmed. **The run was stopped after 50 minutes, at its disk quota, so it has no final check and no client latencies.**

| Minutes | GB a node | Cores of the API nodes | Cores of the store nodes | Payments per CPU-second | MiB of an API node | MiB of the largest store node |
|---|---|---|---|---|---|---|
| 6 to 10 | 3.2 | 3.58 | 4.48 | 687 | 598 | 4,386 |
| 16 to 20 | 5.2 | 3.78 | 5.28 | 611 | 832 | 4,560 |
| 26 to 30 | 7.1 | 3.79 | 5.32 | 608 | 893 | 4,340 |
| 36 to 40 | 8.9 | 3.71 | 5.61 | 594 | 911 | 4,672 |
| 46 to 50 | 11.3 | 3.90 | 5.70 | 577 | 1,051 | 4,699 |

The rate held, with no write stall. A store node's memory is level, but **CPU per payment rose by 19%**, two thirds of that by minute 20, as the data outgrew the cache and the tree gained levels. Inside an API node, 5% of the payments took over 50 ms in the first 38 minutes, and 11% in the rest. The machine's load makes that weak evidence.

## 284 GB on 135 machines

5 sequencers, 30 log nodes, 60 storage nodes and 40 API nodes, with 40 generators, on 4-core machines (8 for sequencers). badd89d loaded 30 million accounts and 230 million payments in 555 s, with a high-priority key. With the runs' own payments that is 284 GB of items and index entries, 7% of 4 TB. A storage node had 6.6 GB on disk, which fits in its memory.

**The first run failed.** It began as the load ended, and reached 550,000 calls a second after 30 s. The one storage node that was sampled then was 86% busy and applied a third of its share. A node was killed, clients timed out and reconnected, and within 22 s all 40 API nodes had exited: the HTTP library took `accept: too many open files`, at a limit of 20,000, as permanent. e892191 fixes that. The cause of the overload was not isolated.

The second run reused the data, through a generator changed to scan the payments instead of loading them. The killed node was still down, and another of its zone was killed 16 s into the third step. No attempt was refused or unknown, and no commit stalled.

| Calls/s offered | Seconds | Answered | Write p50 / p99 (ms) | Read p50 / p99 (ms) | Stream lag p99 (ms) |
|---|---|---|---|---|---|
| 137,500 | 15 | 137,735 | 36 / 115 | 16 / 57 | 250 |
| 275,000 | 20 | 273,063 | 42 / 143 | 18 / 72 | 311 |
| 275,000, with the kill | 20 | 274,826 | 37 / 125 | 18 / 68 | 279 |
| 412,500 | 12 | 408,382 | 51 / 156 | 25 / 86 | 319 |

**Its answers are unchecked.** 39 generators finished their final scans within 192 s. The last had not after 6 minutes, when the machines had to be returned; it probably had the hottest merchant, whose 17 million index entries are one Scan segment. The check should divide such a partition by time, as it does for the status index. A rehearsal at a tenth of the machines, with 8 million payments, had no violation.

At this loading rate, 4 TB takes over two hours and about 1,600 core-hours before the run and its check, and about 280 such disks.
