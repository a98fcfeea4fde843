# Reaching full size

The tag `baseline` is commit a177b17bbf76b2292aa46963cbf2155dd4785df7, the first whole version. Shortly before it, `peak` ran for a minute on 3 API and 6 store processes at 6,007 calls a second with no violation. [The docs](0.1.0/many-machines.md) have the current figures and the machines. A full-size run is expensive, so each of these is a single run, not an alternating series.

## Runs

| Commit | Cluster | Result |
|---|---|---|
| `baseline` | A fifth, 4 cores, 40,000 calls/s | Write p99 92 ms in `peak` and 58 ms in `uniform`; read p99 41 and 27 ms |
| c5b1717 | A fifth, 8 cores, 110,000 calls/s | Held the rate. Three storage nodes had twice the load of the others, and one fell 14 s behind |
| c5b1717 | 1,000 processes, sequencers beside 49 others | Collapsed at 5,000 calls/s, with no wrong answer |
| 3ea408f with the scatter fix | Full size | The hottest merchants' payments timed out from about 275,000 calls/s and never recovered |
| 26d3ec6 | Data size, 16,000 calls/s on three store nodes | Write p99 47 ms with 3 million accounts, 48 with 30 million, and 86 with 2.8 GiB of memory; read p99 26, 26 and 49. The generator's machine stopped answering soon after the low-memory run, so that row may be pessimistic |
| 84e9cd1 | Full size, with commit-time add | 547,101 calls/s, no refusal, write p50 98 ms |
| ea7bb80 | 1,005 processes, sequencers on their own machines; endurance | At 5,000 calls/s, write 42 / 92 ms. In the endurance run 85 million preloaded tokens expired with no rise in p99, but store nodes reached 3.8 GiB and still gained 15 MiB a minute |
| a263392 | Full size, four kills | 548,974 calls/s; write p50 / p99 94 / 524 ms, read 53 / 508 ms, stream lag p99 over 12 s. The leader's kill halved the throughput |
| a263392, API nodes with the hedge change | Full size, one storage node down | The leader's kill stalled commits for 343 ms, and throughput recovered |
| About e55e3e1, with the storage engine and HTTP server that were later removed | Full size, 4 cores, two endpoints per generator, settings varied | The leader saturated; read p50 34 ms, p99 2.2 s |
| 47bc0ce | Full size, 4 to 8 cores, settings varied | Three storage nodes lagged, and 43% of attempts were refused |
| b2611a5 | Full size, 4 cores, settings varied | API nodes saturated: 512,762 calls/s, 15% refused, and worse after a 0.6 s pause of three storage nodes |
| 04f09a0 | A fifth, 8 cores | 110,000 calls/s: write 28 / 54 ms, read 11 / 28 ms. Still unsaturated at 240,000 |
| 80b22a6 | Full size; 8-core API nodes and sequencers, 13 log nodes with 4 cores, 42 storage nodes with 6; two endpoints per generator | 550,096 calls/s: write 44 / 117 ms, read 17 / 54 ms, and 39 / 70 and 14 / 34 in a later 12 s. After the API node's kill one generator had a single endpoint, whose host then withheld 3 to 4 cores; p99 stayed at 2 s. Refusals from 700,000 calls/s |
| 1944845 | Full size, 8 cores, four endpoints per generator | 549,992 calls/s: write 47 / 98 ms, read 18 / 51 ms, stream lag p99 336 ms. The servers used 187 cores, or 398 payments per CPU-second. The leader's kill stalled commits for 326 ms. No refusal at 850,000 calls/s. Scraping all nodes' metrics at once made a small dip every 2 s |
| 1944845 | Full size, 4 cores | As in the docs |
| 703eaa0 | Endurance | As in the docs |
| 8ae90cc | A fifth; 1,005 processes | As in the docs |
| 8ae90cc | Full size, 8 cores, up to 1,020,000 calls/s | Lost: loading took 84 s, longer than our script waited |
| 32a5914 with switchable settings | A fifth and full size, 4 cores, to saturation; four kills | As in the docs. [Its analysis](saturation-on-four-cores.md) |
| f64c268, b221e00 | Data size, on one machine | As in the docs. A load of 120 million accounts with the default cache was stopped at 70 million |

## What only size showed

**Scattering favoured the first three nodes.** A range's current replicas need no copy, so they were always eligible, and they took every turn of a node that had its limit of learners. They ended with 287 to 326 replicas against 102 to 127. Scattering now waits for busy nodes. At full size the counts were then 67 to 94.

**A slow hot item split into 40 owners.** After a 2 s timeout each sender ran the call itself, and the groups aborted each other for good. [Commit-time add](hot-item-commit-time-add.md) took payments off that path, and a timeout now forwards again.

**A 0.3 s failover became lasting congestion.** The hedge delay was capped at 100 ms, to bound the stall behind one slow node. Our reading is that the backlog pushed every call above the cap, so each read went to all replicas and each batch to ever more log nodes. The cap is now 1 s, failed calls no longer count towards the mean, and the tick stretches from 2 to 5 ms with the latency. These went in together, so their separate gains are unknown.

| 16 s around the leader's kill | Calls/s | Refused attempts | Failed calls | Write p99 |
|---|---|---|---|---|
| Before | 281,568 | 5,302,456 | 543,296 | 12.3 s |
| After | 549,626 | 76,681 | 0 | 0.79 s |

With no fault, write p50 moved from 94 to 88 ms, which is within the noise. On one machine, alternately and with verified signatures, payments per CPU-second were 544, 544 and 544 before, and 547, 550 and 536 after; two of each three runs were inside the gates.

**Three storage nodes stayed 400 ms behind for good.** Each applied step woke all 1,024 waiting reads, which took 2.4 ms, the interval between order records. Admission then refused 94% of commits, and their retries doubled the reads. A read now wakes only at its own version (f3ca762).

**The leader's goroutine saturated** on four cores; see [the conflict table](conflict-table.md#saturation-at-full-size).

**Four-core API nodes collapsed** when their CPU ran out. The next four-core run held the rate with a tick of up to 15 ms and gzip for stream pages. Their separate gains are unknown.

[Latency on a slow network](network-latency.md) explains the latency that remains.

## Experiments that were lost

Two runs were to compare ticks of 2, 4 and 6 ms, switched every few seconds. One started while a sequencer's machine was unresponsive, so the cluster was never created. The other was stopped by our own timeout during the final checks. Those took three minutes then; see [the generator](benchmark-generator.md).
