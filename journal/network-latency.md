# Latency on a slow network

## Problem

At full size, a263392 had a read p50 of 53 ms and a p99 of 508 ms, against a gate of 20. An empty HTTP call took 18 ms, and we did not know why. [Reaching full size](many-machines.md) lists the runs; this entry has the causes and the options.

## What the network charges for

A test program exchanged paced TCP messages between 65 three-core machines, with no Lamina. Each machine sent the requests below and answered as many. The figures are the median machine's, over 3 s.

| Requests/s | Bytes each way | Active peers | Round trip p50 / p99 (ms) |
|---|---|---|---|
| 300 | 100 | 64 | 2.0 / 7 |
| 3,000 | 3,000 | 64 | 2.2 / 9 |
| 5,000 | 2,000 | 64 | 3.0 / 14 |
| 10,000 | 1,000 | 64 | 10.6 / 29 |
| 10,000 | 1,000 | 40 | 7.2 / 22 |
| 10,000 | 1,000 | 16 | 4.3 / 17 |
| 10,000 | 1,000 | 4 | 2.7 / 10 |

A machine's tunnel is one thread, which saturates at about 11,000 sends a second and then batches per peer. So a busy machine's round trip grows with its number of active peers, and hardly with bytes. That explains most of the 18 ms: each generator used all 40 API nodes. Each now gets two or four, which is a change of the test's layout and not of the product.

On eight machines with 10,000 requests of 4 kB, four sampled machines had a p99 of 9 to 70 ms with BBR, the default there, and 9 to 13 ms with Reno, in two alternating rounds. Connections between nodes now use Reno (47bc0ce). Its gain in Lamina itself was not measured.

## A read in one store round trip

A read waited for its version and then for storage.

| Option | Verdict |
|---|---|
| Storage answers at its own newest version | Not linearizable: another replica may have shown a later one |
| The leader delays acknowledgements until storage has applied them | Estimated to cost writes 10 ms and to save reads little |
| Storage checks its pending slices | It needs a proof that no slice is missing |
| The leader checks the conflict table | Index entries and stream records are not in it |
| The leader remembers the last write of each hashed 8-byte key prefix | Built (1ba793d). A prefix covers a partition, so it validates queries too |

We had dismissed this because 30% of reads would be hot or index queries. In fact 14% of reads are repeated at full size. At a fifth of full size on four cores, an API node's median GetItem took 14.4 ms before and 8.1 ms after. Those were single runs on different machines, the first with coarse histogram buckets and shared sequencer and log nodes. Read p99 did not improve there (42 and 44 ms). [One machine](one-machine-speed.md) has the alternating runs.

Not built: the leader could return the counters of a hot account, as it does for adds. That would leave only hot queries on two round trips.

## Settings compared inside one run

Machines differ too much for separate runs, so a temporary build changed its settings every 2 s, on all nodes at once. Each setting had five intervals. The cluster had 8 API nodes that each read from 14 storage nodes, at 110,000 calls a second. Latency is p50 / p99 in ms inside the API node.

| Setting | GetItem, 8 cores | Pay, 8 cores | GetItem, 4 cores | Pay, 4 cores | Decision |
|---|---|---|---|---|---|
| Tick of 2 ms, hedge at 3 × mean | 6.6 / 18.3 | 24.3 / 45.7 | 9.9 / 33.0 | 33.1 / 70.1 | (start) |
| Hedge at 2 × mean | 6.4 / 17.0 | 23.6 / 41.5 | 9.7 / 29.7 | 32.0 / 64.7 | Kept (382ada6) |
| Hedge at 6 × mean, no peer avoided | 7.0 / 24.3 | 25.4 / 57.5 | 10.1 / 36.1 | 34.1 / 77.9 | |
| Repeat a read at once, not on the next tick | 6.9 / 17.6 | 25.0 / 45.7 | 10.1 / 30.0 | 33.7 / 68.0 | Kept |
| Tick of 4 ms, a batch per tick | 7.3 / 18.5 | 24.5 / 43.9 | 10.4 / 31.7 | 32.7 / 69.8 | About this (6bc75e4): the same p99 with fewer messages |
| Tick of 6 ms, a batch per tick | 8.5 / 20.8 | 25.9 / 44.8 | 10.6 / 31.4 | 31.7 / 65.1 | Only under congestion (04f09a0) |
| No compression of messages | 6.5 / 20.0 | 24.4 / 51.7 | 9.4 / 29.6 | 32.1 / 65.8 | Inside the noise; see below |
| `SCHED_BATCH` | 6.6 / 18.7 | 25.0 / 45.3 | 9.7 / 32.9 | 33.1 / 71.3 | No gain |
| Three threads, one core left free | 7.2 / 20.8 | 26.3 / 50.1 | 11.4 / 37.0 | 36.9 / 77.8 | Slower, though 22% less CPU on 8 cores |
| Twelve threads | 6.7 / 18.4 | 24.9 / 44.6 | 8.8 / 29.9 | 31.2 / 65.8 | 9% more CPU on 4 cores; not kept |

These choices hurt one machine, where 703eaa0 missed the gates in three of three one-minute runs (write p99 29 to 35 ms, read 11 to 14, 507 to 510 payments per CPU-second). The host withheld up to a core then, and the older f02a8a9 missed them too in one run (30, 11.3, 519). The same method at 60,000 calls a second, with three or four intervals each, gave these medians of the p99 of 100 ms intervals:

| Setting | Read (ms) | Write (ms) | Decision |
|---|---|---|---|
| 703eaa0 | 8.0 | 18.7 | |
| Compress only slices | 7.1 | 16.9 | Compression of all large messages (7a76b6d) was removed in 93a1152. [Alternating runs](one-machine-speed.md) later showed only 1 to 4% of CPU and no latency, so this difference was probably noise |
| Hedge at 3 × mean | 7.6 | 17.9 | 8ae90cc raised the least hedge delay to 6 ms |
| No avoidance of a consistently slow peer (e55e3e1) | 7.6 | 17.4 | 8ae90cc required an excess of 3 ms. Its own gain on separate machines was never isolated |
| Tick of a third of the latency | 7.7 | 17.9 | Unchanged; more CPU |
| One holder pushes all slices | 7.9 | 17.9 | Unchanged; more CPU |

Both commits were undone. With them, four one-minute runs gave 531, 541, 520 and 540 payments per CPU-second and a write p99 of 20, 38, 60 and 475 ms, at 0.1, 3.2, 3.7 and 5.1 cores of steal time, which shows no clear gain. Their one full-size run loaded the accounts in 84 s instead of 23. The cause is unknown; uncompressed conflict sets on the leader's tunnel are one candidate. So the code is that of 703eaa0 again.

## Wrong guesses

- **That the kernel left cores idle.** On four cores, API threads waited for a core as long as they ran, while the guest showed 45% idle. Raising their priority changed nothing (GetItem 11.7 ms both ways). Measured from outside, those machines were 90 to 96% busy: the host's share of the network work counts against the same four cores.
- **That a client should stay on three log nodes** (in 8b76321, removed in 1944845). Each batch is a separate send anyway, and the choice unbalanced the log nodes. The two full-size runs around the removal also differ in log node count and size, so its own gain is unknown. The other half of that commit stays: each holder pushes only inside its zone, which divides a log node's peers by three.
- **That gzip of stream pages would shorten the tail.** It took an API node from 31 to 22 MB/s, but one run with it was slower, with twice the steal time.

## What remains

- One round trip at the peak has a p99 of 15 to 34 ms with no Lamina code on its path, and a read needs two. The read gate is out of reach on this network.
- The leader's tunnel is saturated at any load, because it exchanges a version request and a batch with 40 API nodes per tick. A version takes 6 to 9 ms at full size against 3.5 ms at a fifth, and a submission 13 to 20 against 7. That part is ours. Serving versions from the followers, or collecting submissions on log nodes, would shorten it; neither was built. [Shared packets and a longer tick](saturation-on-four-cores.md#the-leaders-packets) were.
