# Reaching full size

The tag `baseline` is commit a177b17bbf76b2292aa46963cbf2155dd4785df7, the first whole version. Shortly before it, `peak` ran for a minute on 3 API and 6 store processes at 6,007 calls a second with no violation. [The docs](../docs/performance-cluster.md) have the current figures and the machines. A full-size run is expensive, so each of these is a single run, not an alternating series.

## Runs

| Commit | Cluster | Result |
|---|---|---|
| `baseline` | A fifth, 4 cores, 40,000 calls/s | Write p99 92 ms in `peak` and 58 ms in `uniform`; read p99 41 and 27 ms |
| c5b1717 | A fifth, 8 cores, 110,000 calls/s | Held the rate. Three storage nodes had twice the load of the others, and one fell 14 s behind |
| c5b1717 | 1,000 processes, sequencers beside 49 others | Collapsed at 5,000 calls/s, with no wrong answer |
| 3ea408f with the scatter fix | Full size | The hottest merchants' payments timed out from about 275,000 calls/s and never recovered |
| 26d3ec6 | Data size | As in the docs. The generator's machine stopped answering soon after the low-memory run, so that row may be pessimistic |
| 84e9cd1 | Full size, with commit-time add | 547,101 calls/s, no refusal, write p50 98 ms |
| ea7bb80 | 1,005 processes, sequencers on their own machines; endurance | As in the docs. Its first 14 minutes overlapped with other large runs |
| a263392 | Full size, four kills | The load table and three kills in the docs. The leader's kill halved the throughput |
| a263392, API nodes with the hedge change | Full size, one storage node down | The leader's kill in the docs |

## What only size showed

**Scattering favoured the first three nodes.** A range's current replicas need no copy, so they were always eligible, and they took every turn of a node that had its limit of learners. They ended with 287 to 326 replicas against 102 to 127. Scattering now waits for busy nodes. At full size the counts were then 67 to 94.

**A slow hot item split into 40 owners.** After a 2 s timeout each sender ran the call itself, and the groups aborted each other for good. [Commit-time add](hot-item-commit-time-add.md) took payments off that path, and a timeout now forwards again.

**A 0.3 s failover became lasting congestion.** The hedge delay was capped at 100 ms, to bound the stall behind one slow node. Our reading is that the backlog pushed every call above the cap, so each read went to all replicas and each batch to ever more log nodes. The cap is now 1 s, failed calls no longer count towards the mean, and the tick stretches from 2 to 5 ms with the latency. These went in together, so their separate gains are unknown.

| 16 s around the leader's kill | Calls/s | Refused attempts | Failed calls | Write p99 |
|---|---|---|---|---|
| Before | 281,568 | 5,302,456 | 543,296 | 12.3 s |
| After | 549,626 | 76,681 | 0 | 0.79 s |

With no fault, write p50 moved from 94 to 88 ms, which is within the noise. On one machine, alternately and with verified signatures, payments per CPU-second were 544, 544 and 544 before, and 547, 550 and 536 after; two of each three runs were inside the gates.

## Why the gates are missed

A probe made empty HTTP calls from a generator to the API nodes during the runs.

| Load at full size | Probe p50 / p99 (ms) | Read p50 (ms) | Write p50 (ms) |
|---|---|---|---|
| Idle | 2.3 / 7 | | |
| 137,000 calls/s | about 3 / 11 | 22 | 50 |
| 550,000 calls/s | 18 / 50 | 53 | 94 |

At the peak, reads and writes take three and five probe times, so the tunnels are the limit, and one round trip's p99 exceeds both gates. At a quarter of the peak they take 7 and 17 probe times, so that gap is partly ours: ticks, a Raft commit of about 9 ms, and the relay of order records to storage.

A wrong guess: that the generators' tunnels were the queue. Going from 20 to 30 generators did not lower the probe's time.

Not tried: reading in parallel with the read version, and letting log nodes acknowledge to the leader. Each saves one round trip. The first cannot cover index queries and hot items, about 30% of reads, so it would move p50 but hardly p99.

## Experiments that were lost

Two runs were to compare ticks of 2, 4 and 6 ms, switched every few seconds. One started while a sequencer's machine was unresponsive, so the cluster was never created. The other was stopped by our own timeout during the final checks. Those take about three minutes at full size with the cluster nearly idle, probably because one Scan segment holds a whole value of the status index. The benchmark prints nothing before they end.
