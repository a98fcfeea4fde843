# What saturates a full cluster of 4-core machines

## Problem

We believed that API nodes were the limit. One run of 32a5914 (built as 646870c with its packet sharing off), with finer histograms and switchable settings, showed otherwise: it saturated at 627,000 calls a second because storage nodes lagged and up to 74% of commits were shed. A fifth of the cluster reached 172,000. Metrics sampled each second showed four causes. **None of the fixes has run at full size**, so their effect on that figure is unknown.

## The write buffer's lock

At saturation the busiest appliers were 95% busy by wall time, and a node's reads 3 to 14 s per second, while the process used 2.2 cores. The same keys took 11 to 17% on the fastest machine.

The first guess was the load tracker's mutex. Taking it once per step changed nothing, and an execution trace charged it 4 ms of 2 s. The trace did show the buffer's `RWMutex`. Its `Unlock` grants the lock to waiting readers that are not running yet, so the next `Lock`, 16 keys later, waits until each has been scheduled. 012410b gives each node of the tree its own lock, and cursors copy a leaf.

| Three alternating runs | One lock | A lock per node |
|---|---|---|
| `BenchmarkStepBesideReaders` on 4 cores, µs | 717, 730, 684 | 234, 236, 226 |
| The same on 2 cores | 713, 671, 696 | 448, 391, 452 |
| Cluster: seconds in reads, mean of three storage nodes | 36, 39, 39 | 15, 15, 19 |
| Seconds in the applier | 10.0, 10.4, 10.3 | 7.3, 8.3, 7.9 |
| CPU seconds | 42.5, 42.7, 42.0 | 43.4, 41.5, 40.9 |
| Read p50 at 63,000 calls/s, ms | 11.0, 10.0, 11.5 | 10.5, 10.0, 9.7 |
| Read p99 | 32, 30, 34 | 30, 35, 26 |

The cluster had three 4-core storage machines and 24 API processes, at 41,000 to 63,000 calls a second for 21 s. It did not saturate, and its clients saw no clear gain.

## New buckets started on three nodes

When the load doubled, so did the buckets of the status index. The new ones split off one range and took writes at once. The busiest node then applied 149,000 to 219,000 keys a second against a median of 95,000 to 117,000, for over 20 s, while 140 ranges were moving.

50eea0d raises a count only once the empty ranges have moved. It also scatters an empty range that had only inherited its parent's size estimate. A review showed that the wait could last without end beside a value that changes each second; the API node now bounds it. That took three attempts: a timer that restarted in idle seconds never expired under bursts, and one per table stayed expired on the nodes that had not made the change. It is now kept per value and current count.

Only model tests cover a later doubling, which needs more load than one machine has. For a new table on 24 store processes at 25,000 calls a second there was no clear gain: the busiest node peaked at 1.98, 1.89 and 1.76 times the mean before, and 1.79, 1.79 and 1.57 after. After 20 s it was at 1.22, 1.26 and 1.51 against 1.16, 1.08 and 1.15. There the load starts in one bucket either way.

A leader change just after a split still loses the request to scatter. Balancing then moves the ranges. The same holds when one value of a table has used up its wait, which lets the others skip theirs.

## Diverted scans met every tombstone

Skipped entries rose from 0.1 to 6 million a second. Our reading is that a replica learned [a queue's empty head](queue-tombstones.md) only from a scan, so a hedged "oldest PENDING" query was slow on the second replica too. With f5ea57c, clears start the search. In a test, the first scan skips 2,090 of 49,000 tombstones instead of all.

## Diverted reads multiply messages

An API node sent 20 read messages per tick at 275,000 calls a second, 32 at 550,000 and 50 at saturation, against 7.5 in a fifth of the cluster. A slow node's ranges have their other replicas all over two zones, so avoiding it turns one message into many. This is not fixed. Placing replicas in fixed teams would bound it, at the price of slower rebuilds.

## The leader's packets

In the same run, at 275,000 calls a second, the settings changed each second, with three or four intervals each. Latency is p50 / p99 in ms inside the API nodes.

| Setting | GetItem | Pay | Read version | Submission |
|---|---|---|---|---|
| Tick of about 5 ms | 10.5 / 30.2 | 33.6 / 76.5 | 6.4 / 22.9 | 15.0 / 49.6 |
| Verdicts wait to share a packet with a read version | 11.2 / 30.2 | 39.8 / 80.0 | 7.1 / 21.7 | 20.6 / 50.3 |
| Submissions too (646870c) | 9.5 / 27.6 | 37.0 / 73.6 | 5.5 / 19.6 | 18.8 / 42.4 |
| ... and order records every 3.5 ms | 9.1 / 24.7 | 36.8 / 71.4 | 5.0 / 16.6 | 18.6 / 38.3 |
| Only order records every 3.5 ms | 11.6 / 29.6 | 38.2 / 73.6 | 7.6 / 21.4 | 19.3 / 42.0 |
| **Tick of 8 ms** | 11.0 / 27.8 | 33.4 / 70.1 | 4.9 / 17.7 | 12.3 / 35.6 |
| ... and order records every 3.5 ms | 10.9 / 28.7 | 33.9 / 70.9 | 4.8 / 20.1 | 12.8 / 36.9 |

Shared packets help reads and cost writes 3 ms, so 0398a2f removed them. The longer tick gains 8% of p99, which is close to the noise, and needs no mechanism. d1784ae ties it to the read latency, so a fast network keeps a short tick. No setting comes near the gates, even at half the peak and without the client's hop.
