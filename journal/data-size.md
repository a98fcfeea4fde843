# Runs with large data

The changes are in [stream files](stream-files.md), [disk writes](write-amplification.md) and [cold reads](cold-reads.md). Unless it says otherwise, a figure here is one run, with 60 s of stream retention.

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

## 4 TB

The build was 3aedd9e. 228 storage machines had 2 cores, a 1,400 MiB cgroup and about 14 GB of files each. There were 36 log nodes with 4 cores, and 5 sequencers, 21 API nodes and 14 generators with 8. Clients used HTTPS. [Performance](../docs/performance.md#data-size) has the results.

- **The rehearsal** at a twentieth (12 storage nodes, f41bf6c) showed that the log nodes limit a load, at about 180 MB/s each. So the real run had 36 instead of 15. It also showed an erased node refilling at 7 MB/s, because balancing moves used all of the sources' budget. Balancing now yields to rebuilds.
- **The load** took 510 s, with a loader on each storage machine. The last minute waited for three slow machines.
- **Three store nodes died at their start.** The one that we examined had touched 1.4 GB in 4 s: the runtime cleared the whole 2 GiB range that we allocate to request huge pages, because it began in used memory. The range is now allocated in pieces. 0.2.0 has the same fault.
- **One slow storage node ran out of its 1,400 MiB** while it lagged behind the load, and was restarted by hand. Pulls in flight were not counted against their limit, by up to 4 MiB for each log node. That is fixed, but we did not reproduce the kill.
- **The cost** at 550,000 calls a second was 179 cores, or 415 payments per CPU-second: 0.54 cores for each storage node, 2.0 for an API node, 0.34 for a log node. The 100-node cluster on small data used 81 to 89. This does not measure the effect of the data, because each API node has six times as many storage peers, and so smaller messages.
- **The rebuild did not finish.** The erased node received 50 MB/s for a minute and then 3.5 MB/s. After seven minutes, 27 ranges still had two replicas, so the comparison covered only two copies of those. See [range copies](range-copies.md).

Two long runs were started, at 13,750 calls a second on one API and three store nodes, with a backup. The first, on 413dfde, ended after 31 minutes, when the stream consumers fell behind their 60 s retention; the node had made 94,000 TLS handshakes, a [fault that is fixed](overload.md). The second, on 3aedd9e, was still running after 27 minutes, when we needed its cluster for another run. Neither has a final check.

## 4 TB with 0.4.0

The build was 2aa9ef7. 168 storage machines had 2 cores and a 1,400 MiB cgroup, with 27 log nodes of 4 cores and 5 sequencers of 6. The history was 3.8 billion payments, as for 0.3.0. A storage node had 19 GiB of files, 14 times its memory. Each figure is one run.

**The load** took 14 minutes. Loaders on the storage machines made about 27 MB/s each, so they were killed and resumed on the API and generator machines, in two steps. No storage node died.

| API nodes; generators | Seconds | Of 550,000 calls a second | Write | Read | Failed | Final check |
|---|---|---|---|---|---|---|
| 18; 12 | 220 | 411,000 to 422,000 | 2.4 s / 3.7 s | 2.3 s / 3.6 s | 0 | No violation in 14.1 million payments and a sample of 121,169 |
| 30; 24 | 60 | 533,397, with 72,460 payments | 188 / 2,949 | 100 / 2,753 | 0 | **Not finished:** the machines were returned after 150 s of it |

**The peak is missed by 3%, and 0.3.0 did better,** on other machines with 228 storage nodes. With 18 API nodes, a read version, an append and a submission each took 50 to 55 ms on the node that we examined, although the sequencers and log nodes were mostly idle. So we suspected the API machines' tunnels, which sent up to 18,000 packets a second, and added nodes. In the second run the mean storage machine had 0.37 of its 2 cores idle, and one generator lost 4.4 cores to its host. The generators dropped 2% of the calls.

That run cost 312 payments per CPU-second, against 415 for 0.3.0: 141 cores for the storage nodes, 73 for the API nodes and 19 for the rest. Each of 30 API nodes sends small messages to 168 storage nodes, so this layout measures the cost of messages as much as that of the data. The two releases have not run on the same machines at this size.

**The refill finished.** One node was erased during the first run:

| Seconds | Copied to that node |
|---|---|
| 0 to 75 | 0.5 GB. Balancing feeds it only when no range lacks a replica, and other nodes take most of those |
| 75 to 155 | 7.5 GB, at about 100 MB/s, beside the overload. The rate of calls did not change |
| 155 to 239 | 10.5 GB, at about 125 MB/s, after the load had ended |

It ended with 17 GiB. That disk writes 559 MB/s, so the target of half its speed is missed. The node had 2 cores, of which its host withheld 0.8 before the erasure.

In a rehearsal with 12 storage nodes of 14.5 GB (b548d7ec) at 33,000 calls a second, an erased node copied 14.9 GB in 181 s, all under load. Write p99 was 176 ms before and 139 to 160 during it, with no failed call and no violation. It showed that [the load had given each node only two partners](refill-rate.md), and more files than descriptors.

## Two hours

1f17cbf took 13,750 calls a second over HTTPS, which is one API node's share of the peak, with a backup, 750,000 accounts and 15 minutes of stream retention. One API node, three store nodes with 2 GiB of cache each, and the generator shared four cores of a busy machine. A storage node thus had a third of its share of the peak's writes.

| Minutes | Calls a second | Payments per CPU-second | Write p50 / p99 (ms) | MB of the API node | Mean MB of a store node |
|---|---|---|---|---|---|
| 0 to 10 | 13746 | 806 | 18 / 287 | 850 | 1787 |
| 10 to 20 | 13730 | 727 | 63 / 2097 | 1130 | 2217 |
| 20 to 30 | 13674 | 733 | 57 / 2425 | 1131 | 2250 |
| 30 to 40 | 13483 | 658 | 193 / 2490 | 1179 | 2377 |
| 40 to 50 | 13414 | 649 | 160 / 2621 | 1191 | 2389 |
| 50 to 60 | 13597 | 675 | 54 / 2425 | 1187 | 2391 |
| 60 to 70 | 13646 | 659 | 176 / 2490 | 1191 | 2394 |
| 70 to 80 | 13630 | 716 | 49 / 2425 | 1191 | 2436 |
| 80 to 90 | 13732 | 704 | 49 / 2294 | 1191 | 2493 |
| 90 to 100 | 13542 | 663 | 369 / 2490 | 1217 | 2499 |
| 100 to 110 | 13252 | 630 | 934 / 2621 | 1318 | 2506 |
| 110 to 120 | 13472 | 661 | 70 / 2490 | 1274 | 2548 |

The final check of 13.3 million payments found no violation, and the replicas agreed on 103 million rows. **Latency was not level.** The servers and the generator needed about 3.5 of the four cores, so a backlog formed whenever the machine slowed, and the generator dropped calls. That probable cause needs a run with spare cores to confirm it.

## 0.3.0 against 0.2.0

`test/measure/large-data` ran 1574be4 and 8422389 alternately on a quiet 32-core machine. Each node had four cores, and each store node a 1 GiB cgroup. The flags were `--accounts 1000000` and 22,000 calls a second, for 40 s on small data and 60 s on large data. 0.2.0 had loaded `--history 22000000` through commits, which is 11 GB a node, and every large run started from a copy of those files. No run had a violation or a failed call.

| Data | Release | Payments per CPU-second | Write p99 (ms) | Read p99 (ms) |
|---|---|---|---|---|
| Small | 0.2.0 | 651, 640, 588 | 16, 17, 17 | 8, 8, 9 |
| Small | 0.3.0 | 787, 802, 734 | 24, 29, 24 | 13, 20, 14 |
| Large | 0.2.0 | 400, 367, 379 | 102, 131, 92 | 78, 106, 68 |
| Large | 0.3.0 | 473, 474, 461 | 86, 94, 92 | 51, 61, 55 |

**Both goals are missed:** large data gets 60% of the small-data figure instead of 75%, and 1.25 times 0.2.0's instead of 1.6. On small data, p99 is worse than in 0.2.0. The API node uses 1.4 cores either way, and a store node 1.6 instead of 0.8. [Cold reads](cold-reads.md#attempts-in-030) take most of that difference, and compaction most of the rest. Such a node has only 128 MiB of block cache, so a larger one may do better at the same ratio; that is not measured.

## A store node with 1 GiB

The final scans of one such run killed the leader, whose zone had the only API node. That repeated with `--history 3000000` when the nodes could use all 32 cores. About 270 MB of heap were live. The ballast adds 100 MB to the garbage, huge pages kept 150 to 200 MB resident that the runtime counted as released, and the block cache of 128 MiB took 210 MB of C heap.

| Variant | Peak resident MiB of that node, in each run |
|---|---|
| Unchanged | Killed, killed |
| A soft heap limit of half the memory | 952, 966 |
| The limit, and 4 concurrent bulk reads instead of 31 | 953, 923 |
| 4 bulk reads alone | 1,023 |
| **The limit, and no huge pages below 1.5 GiB** | 743 |

With 2 GiB, the limit lowered the peak from 1,626 to 1,543 MiB.

**It costs a node with 1 GiB about 6%.** On small data, 078e2e7 did 853, 821 and 911 payments per CPU-second, and ae7ccaf 790, 798 and 855, alternately. With 2 GiB they did 954, 1,009 and 1,059, and 1,033, 951 and 963.
