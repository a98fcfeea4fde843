# Where the time goes at full size: 0.3.0

e059c36 (0.3.0) on separate virtual machines with 4 cores; the five sequencers had 8, except at a quarter of the size. HTTPS, three zones, streams kept for 60 s, data that fits in memory. **Each figure is one run, and no run had a violation.** Latency is p50 / p99 in ms. Traffic passes through tunnels that use the machines' cores, and the hosts were busy: they withheld 0.1 to 0.9 cores from a role's median machine, and 2 to 4 from the worst. [`test/measure/many-machines`](../test/measure/many-machines/README.md) made the runs. Its reports have every machine role and phase: [rising load](0.3.0/ramp.md), [a quarter of the size](0.3.0/quarter.md), [twice the size](0.3.0/double.md), [new tables](0.3.0/cold.md) and [a zone's loss](0.3.0/zone.md).

## The peak: 550,000 calls a second for 60 s

40 API, 40 storage, 15 log and 5 sequencer nodes; 40 generators; 30 million accounts.

| | Measured | Limit | How counted | Ratio |
|---|---|---|---|---|
| Write | 51 / 164 | 13.3 | Four round trips (client, read, leader, followers) of 3.2 ms, the bare median under this load, and a sync of 0.5 | 3.8 |
| Read | 25 / 104 | 6.4 | Two round trips: the client's, then storage and version together | 3.8 |
| Payments per CPU-second | 723, on 103 cores | 2,650 | [Estimated floors](#the-floor-of-cpu-time) of 30 µs a call on API nodes and 158 µs a payment in the store | 3.7 |

A bare round trip has a p99 of 22 to 36 ms here, so the [benchmark's gates](../docs/develop/benchmark.md) cannot be met on this network.

| Phase | p50 / p99 | Machines' medians: half, 90%, last |
|---|---|---|
| A payment inside the API node | 44 / 196 | 44, 54, 93 |
| A GetItem inside the API node | 19 / 84 | 18, 23, 42 |
| Read version | 8.3 / 46 | 7.9, 13, 23 |
| One read message | 6.4 / 43 | 6.4, 8.3, 16 |
| ... its wait for a version, in the 14% that wait | 3.3 / 37 | 3.4, 4.7, 66 |
| ... its execution | 0.1 / 1.4 | 0.1, 0.1, 0.1 |
| Append | 9.0 / 35 | 8.9, 11, 19 |
| ... its sync | 0.5 / 5.8 | 0.5, 0.7, 1.1 |
| Submit | 10.4 / 68 | 10, 12, 20 |
| ... its Raft round | 4.1 / 26 | |

By subtraction, 18 ms of a payment are in no exchange: ticks, the batch timer, the slowest of its reads, and run queues. The API node's own histogram has coarse buckets, so its p99 exceeds the client's.

| Share of the median machine's cores | Computing | Sending: system calls; tunnel and kernel | Withheld by the host | Idle | Disk busy | Event loop busy | Threads waiting for a core |
|---|---|---|---|---|---|---|---|
| API | 23% | 8%; 24% | 7% | 38% | 0 | 39% | 1.0 |
| Storage | 20% | 7%; 17% | 6% | 50% | 1% | **73%** | 0.5 |
| Log | 10% | 3%; 15% | 9% | 63% | 18% | 49% | 0.1 |

The leader used 0.75 cores, and its loop was 63% busy.

**Why the last were last:** slower machines. The last API node lost 2.0 cores to its host, and the last storage node 2.9. Work was even: the busiest storage node applied 10% more keys than the median. Nothing moves work, or the leader's role, off such a machine.

**So calls mostly wait,** for timers and for five exchanges that each take two to three bare round trips. Sending costs more than computing, and one thread per store node is near its limit while half of the cores idle.

### The floor of CPU time

These shares are from a profile of one machine near 85% of saturation, with 2 API and 3 store nodes on 7 cores and HTTP. The floors are estimates. A payment of `peak` comes with 7.3 calls, so they add up to 378 µs.

| API node, µs per call | Now | Floor | Store, µs per payment | Now | Floor |
|---|---|---|---|---|---|
| Sockets, poll | 13.7 | 12 | Flush (a third is Zstandard) | 69 | 40 |
| Write, query, stream logic | 8.9 | 5 | Reads (Pebble gets 29) | 67 | 35 |
| JSON, item lookup | 7.0 | 3.5 | Apply | 64 | 35 |
| HTTP, admission, metrics | 6.1 | 2 | TLS, sockets, RPC | 50 | 20 |
| Store client | 5.2 | 3 | Page faults (young heap) | 36 | 0 |
| Loop, coroutines | 4.8 | 1.5 | Commit log | 28 | 15 |
| Allocation, collection | 4.7 | 1 | Go scheduler | 19 | 3 |
| SigV4 | 2.9 | 1.5 | Allocation, collection | 12 | 4 |
| Page faults, other | 3.0 | 0 | Sequencer | 10 | 6 |
| **Total** | **56** | **30** | **Total** | **355** | **158** |

## More load and more machines

| API, storage, log nodes | Calls/s | Write | Read | Payments per CPU-second | Leader's loop | Version | Submit |
|---|---|---|---|---|---|---|---|
| 9, 9, 4 | 124,000 | 49 / 213 | 24 / 188 | 670 | 35% | 6.6 | 7.9 |
| 40, 40, 15 | 9,000 | 22 / 66 | 10 / 39 | 38, on 33 cores, with compactions after the load | 33% | 4.4 | 6.7 |
| | 275,000 | 34 / 119 | 16 / 76 | 474 | | | |
| | 550,000 | 51 / 164 | 25 / 104 | 723 | 63% | 8.3 | 10 |
| | 750,000 | 78 / 303 | 38 / 221 | 787 | | | |
| | 950,000 offered, **640,000** answered | 2 s | 2 s | 699 | 51% | 8.1 | 9.7 |
| | 1,150,000 offered, 907,000 answered | 2 s | 2 s | 804 | 55% | 11 | 12 |
| 80, 80, 30 | 550,000 | 47 / 135 | 19 / 72 | 590 | 76% | 7.4 | 17 |
| | 1,100,000 | 90 / 451 | 40 / 209 | 752 | **93%** | 16 | 32 |
| | 1,400,000 offered, 1,165,000 answered | 1.4 s | 1.2 s | 537 | **100%** | 33 | **235** |
| | 1,700,000 offered, 1,390,000 answered | 2 s | 2 s | 669 | 94% | 19 | 41 |

- **The leader's one loop is the ceiling at twice the peak.** Its profile there: 29% verdicts, 16% reading frames, 13% decoding, 5% read versions, 5% writes.
- **At 950,000, goodput fell below that of 750,000.** Storage was flushing and compacting, its loops were 80 to 92% busy, and the leader shed commits for a lagging node that had lost 1.8 cores.
- 11% of reads took a second round trip at the peak, and 16% at twice the peak.

## Hard cases

| Case | Result | Cause |
|---|---|---|
| **New tables get the peak at once,** just after 10 million accounts were loaded | 189,000 calls/s in the first 10 s, and 454,000 after 40 s. 17,900 calls failed, and the slowest took 44 s | Four storage nodes served 50,000 to 114,000 reads/s, and the median node 11,000 to 25,000: the table was probably not spread yet. Two or three of them refused 150,000 to 330,000 more each second, which were sent again. Waiting calls filled every API node's slots, so the median GetItem took 0.5 to 0.8 s. Timeouts caused 22,000 TLS handshakes a second |
| A tenfold step to the peak on tables in use | No refusal; write 50 / 168 | |
| **The leader's zone is cut off for 60 s at the peak,** API nodes included | Commits stalled 433 ms and no call failed, but p99 was 3 s throughout, and 475,000 calls were never sent. In the last 26 s the median write took 934 ms | 26 API nodes ran near their limit. The new leader's machine lost 2.8 cores to its host in that time, and kept the role: submit took 32 / 175 |
| That zone returns | Write p99 was 184 from 12 s later | |
| The store doubles at 450,000 calls/s | Within 2 minutes, new nodes had about 85% of an old node's replicas. Write p99 went from 104 to between 119 and 160 | Each node had under 2 GB |

## What to speed up, in order

1. **The cliffs,** which cost 2 to 10 times: contended items, the pacing of bulk calls, data beyond memory, new tables and slow machines.
2. **The leader's loop,** which is the ceiling at twice the peak. Machines are busy there, so it needs less to do.
3. **Waiting:** timers, run queues and the leader's packets. Machines mostly wait at the peak, so their coordination has to change.
4. **CPU per call,** at 3.7 times its floor.
