# Self-clocked messages

## Problem

At 3,000 calls a second, a write of 0.3.0 took 5.5 ms, with 0.5 of the generator's, against a limit of 1.1: 4.5 round trips, two serial syncs and 0.15 ms of CPU. A read took 1.7 against 0.2. A trace showed that the difference was mostly timers: the client's tick and batch interval, the record interval and the log's wait for a burst. A detector of independent callers switched the long intervals on, and medians flipped between about 2.5 and 5.5 ms, probably with it.

## Options

Prototypes on 7 quiet cores at 3,000 calls a second, cumulative, with the corrected generator. Latency is p50 / p99 in ms.

| | Write | Read | Payments per CPU-second |
|---|---|---|---|
| 0.3.0 | 5.9 / 11.9 | 1.45 / 2.9 | 288 |
| Reads leave at once, or after the earlier replies | 4.4 / 10.8 | 0.46 / 1.8 | 233 |
| Batches too, two in flight | 3.4 / 9.4 | 0.41 / 1.5 | 222 |
| The store's waits removed | 2.75 / 8.8 | 0.44 / 1.7 | 207 |
| Not built: order at two of three copies | 2.35 / 8.0 | 0.39 / 1.2 | 234 |
| Not built: also the batch inside the Raft entry (timing only) | 1.64 / 7.0 | 0.44 / 1.9 | 229 |
| Not built: or loops that poll | 1.30 / 5.8 | 0.24 / 0.9 | 79 |

Under load, replies alone fill every loop: 16,000 read messages a second against 2,200. So intervals must return as a loop gets busy.

## Design

Only send times change. A call still joins only a version round that has not been sent.

| Wait | Length |
|---|---|
| The tick, for the client's sake | Up to 2 ms, as its loop goes from 20 to 40% busy and its concurrent calls from 8 to 24 |
| The tick, for the store's sake | As before, by read latency and node count, as the calls go from 4 to 12 |
| Reads behind a version round; a batch behind two others | Until the reply, at most a full tick. None with up to 4 calls |
| The record interval and the log's burst | Up to their former lengths, as the store's loop goes from 50 to 80% busy. The floor for each storage node stays |

The count of calls protects callers that wait for their previous call: they keep a loop busy, but a tick would only slow them. The count is [now an estimate](store-cpu.md#result) that does not fall with the latency. Under `synctest` a job takes no time, so the busy share is 0 and runs stay deterministic.

## Wrong guesses

- **That one range of 30 to 60% suits every loop.** On a machine with slow system calls, store loops passed it at 3,000 calls a second: a write took 8.7 and 9.2 ms, against 6.1 and 5.5 with 50 to 80%. At 26,000, the client's shortened ticks cost CPU: 650 payments per CPU-second against 880.
- **That the store's tick could also wait for 24 calls.** In the model below, at 4,000 calls a second and a fast network, the leader sent 112,000 packets a second against 52,000.
- **That only a busy leader should defer its commit index.** It cost a large cluster's leader a fifth more packets. Deferral now follows the record interval.

## 40 API nodes

`test/protocolmodel` with 15 log and 40 storage nodes; one run each. It has no CPU time, so loops count as idle, which is the worst case for the packets.

| Network | Calls a second per node | Write before; after | Read | Leader's packets a second |
|---|---|---|---|---|
| Fast | 13,750 | 8.2 / 12.2; 8.6 / 10.9 | 1.9 / 4.2; 1.9 / 3.0 | 44,200; 45,700 |
| Fast | 4,000 | 7.5 / 10.4; 7.6 / 10.0 | 1.7 / 3.0; 1.6 / 3.0 | 52,200; 62,300 |
| Fast | 1,000 | 5.6 / 9.3; 5.3 / 7.0 | 0.9 / 2.8; 0.9 / 1.4 | 48,300; 52,500 |
| Tunnels | 13,750 | 30.8 / 42; 29.7 / 43 | 12.9 / 24; 12.9 / 26 | 16,300; 17,500 |
| Tunnels | 1,000 | 26.8 / 41; 27.3 / 40 | 10.2 / 20; 11.2 / 20 | 30,200; 23,300 |

Latency is about the same. The leader sends up to a fifth more packets at moderate loads.

## Against 0.3.0

b63e78c with everything merged up to it, so the gain includes [pinned loops](loop-scheduling.md). Five nodes and the corrected generator shared 4 cores of a busy machine, over HTTPS, in three alternating runs.

| `peak` at 3,000 calls a second, 5 s | 0.3.0 | Now |
|---|---|---|
| Write | 5.6 / 17.9, 5.2 / 10.8, 5.8 / 15.4 | 2.7 / 9.0, 3.2 / 14.3, 2.0 / 7.6 |
| Read | 1.8 / 9.5, 1.6 / 4.4, 1.9 / 7.8 | 0.56 / 3.7, 0.64 / 4.5, 0.42 / 2.4 |
| Payments per CPU-second | 302, 322, 298 | 228, 222, 255 |

| `breadth`, calls a second, 0.8 s | 0.3.0 | Now |
|---|---|---|
| GetItem, 1 caller | 3,490, 4,180, 3,890 | 5,980, 4,220, 3,840 |
| 8 callers | 13,200, 3,860, 11,400 | 33,600, 21,500, 18,900 |
| 32 callers | 23,600, 25,600, 24,100 | 33,200, 28,500, 33,700 |
| PutItem, 1 caller | 600, 550, 350 | 620, 620, 630 |
| 8 callers | 2,260, 2,120, 2,360 | 3,450, 2,950, 3,210 |
| 32 callers | 5,710, 7,120, 5,040 | 7,960, 5,560, 6,430 |

**The price is CPU time at light and moderate loads:** on [8 cores](loop-scheduling.md#against-030), 24 to 45% more at 3,000 calls a second, and 7 to 12% more at 20,000. The cost on 32 cores has not been measured again.
