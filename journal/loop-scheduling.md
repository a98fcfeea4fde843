# Keeping event loops out of run queues

## Problem

0.3.0 left the latency gates at 43% of its capacity on 8 cores. A trace of 2 API and 3 store nodes on 7 cores showed why, at 85% of saturation and with 1.6 cores idle:

- **The first API loop saturated.** It runs the store client, and had an equal share of the connections. It slept for 15% of the time, and the others for 38 to 51%.
- **Store loops spent 16 to 19% of their time in run queues.** A write visits a loop over a dozen times, and single waits reached 7 ms.

| The slowest 1% of writes, mean ms | Half load | 85% |
|---|---|---|
| The loop slept: timer, disk or peer | 6.3 | 2.4 |
| It ran other short jobs | 8.2 | 40 |
| It ran a job of over 1 ms | 0.1 | 9.4 |
| It was in a run queue | 2.1 | 20 |
| It was otherwise off the CPU | 0.3 | 24 |
| A collection was in progress | 0.5 | 2.8 |

## Options

Prototypes alternated inside one running cluster. Latency is p50 / p99 in ms. With four API nodes of one loop each, at 36,000 calls a second:

| | Write | Read |
|---|---|---|
| None | 12.4 / 26 | 4.1 / 13.7 |
| Other threads at nice 10, loops with a slice of 0.1 ms | 12.0 / 24 | 3.9 / 12.5 |
| Pinned loops | 8.4 / 24 | 2.4 / 9.4 |
| Pinned, with the short slice | 8.2 / 23 | 2.3 / 12.1 (7.5 in the median step) |
| Pinned, with both | 8.0 / 16 | 2.1 / 6.2 |

| Option | Verdict |
|---|---|
| Pinning | **Built.** It is most of the gain |
| A flag that lists each node's cores | Rejected: it is off by default, and two clusters on one machine would choose the same cores. A claim through an abstract socket needs no setting |
| The short slice | **Built,** on the weak evidence above. Without pinning it gained nothing |
| Nice 10 for all other threads | Rejected. The runtime moves a loop to another thread about 12 times a second, and a thread cannot return to nice 0 without a privilege. A loop cannot lock its thread, because of its coroutines |
| Nice 10 for a flush's own thread | Not proved (below), and the flush holds locks that the loop takes |
| `SCHED_IDLE`, or one core for all other threads | Loops blocked for 40 to 270 ms in overload, apparently behind starved threads |
| A flush at a duty cycle of 25% | It fell behind, and commits were refused |
| Suppressing the runtime's preemption of loops | Inside the noise |
| 42% of the connections for the first loop | It suits one load. **Weights that follow busy time** were built instead |

## The built code

b15cea5 has each part behind a switch. Steps of 1.6 s alternated in random order, over HTTPS, and the figures are medians of five steps.

**Beside other work.** Five nodes and the generator shared 4 cores with builds at a load average of 80 to 110, at 3,000 calls a second:

| | Write | Read | Payments per CPU-second |
|---|---|---|---|
| None | 8.7 / 23 | 2.0 / 10.5 | 254 |
| Short slice | 7.6 / 24 | 1.8 / 12.8 | 235 |
| Pinned | 5.0 / 14 | 1.1 / 7.0 | 209 |
| Both | 5.2 / 15 | 1.5 / 6.5 | 208 |

A loop that waits less sends smaller messages, which probably explains the CPU time.

**On 8 cores** of a machine that saturated at 6,400 payments a second, at 26,000 calls a second. "Two" limits an API node to two loops.

| | Write | Read |
|---|---|---|
| Full intervals, equal weights, no pinning: about 0.3.0 | 8.4 / 15 | 2.9 / 6.8 |
| Scaled intervals, balanced weights | 9.0 / 22 | 2.9 / 10.2 |
| ... pinned, short slice | 9.2 / 22 | 3.0 / 10.5 |
| ... two | 10.0 / 26 | 2.9 / 10.2 |
| ... two, with equal weights | 8.4 / 19 | 3.1 / 10.2 |
| ... two, with the flush at nice 10 | 7.3 / 14 | 2.0 / 7.8 |
| ... two, with four spare processors on API nodes | 8.4 / 16 | 2.2 / 7.3 |

**That series proves nothing:** each variant's worst step was up to twice its median. Balancing thus has no measured gain of its own yet. A series at 32,000 fell into overload, and in an earlier one the host withheld 7 to 12 cores. Spare processors were among the best three variants in both usable series. They were left out because a node under a CPU quota could then be throttled.

## Against 0.3.0

4a30c08, which also has the [self-clocked messages](self-clocked-messages.md) and unrelated changes, against 0.3.0's servers with the same generator. 2 API and 3 store nodes had 8 cores of a quiet 32-core machine. `test/measure/cost` ran over HTTPS with 300,000 accounts, in steps of 5 or 6 s, three times alternately. No answer was wrong.

| | 0.3.0 | 4a30c08 |
|---|---|---|
| Payments a second in the last step inside the gates | 2,720, 3,800, 5,950 | 4,860, 5,890, 5,950 |
| Write at 3,000 calls a second | 6.1 / 11.5, 5.1 / 9.7, 5.0 / 9.7 | 2.6 / 6.5, 2.8 / 6.8, 2.4 / 5.6 |
| Read | 2.0 / 4.4, 1.6 / 3.5, 1.6 / 3.5 | 0.56 / 2.8, 0.61 / 2.9, 0.53 / 2.0 |
| Read p99 at 36,000 | 10.2, 23.0, 7.9 | 6.0, 6.4, 6.0 |
| Read p99 at 52,000 | 217, 57, 17 | 17, 27, 14 |
| Payments per CPU-second at 3,000 | 190, 210, 234 | 153, 152, 161 |
| ... at 20,000 | 818, 773, 850 | 761, 699, 756 |
| ... at 44,000 | 875, 1,068, 1,168 | 1,094, 1,167, 1,123 |

Steps were 1,090 payments a second apart. In the last pair 0.3.0 passed the same step, so the first two pairs may overstate the gain. The runs are too short for steady compaction.

A later series of `70aaffd` was disturbed: the host withheld 0.8 to 5 cores in two of its three pairs. At 3,000 calls a second, writes took 5.0 / 15, 7.4 / 19 and 2.6 / 6.0 against 6.1 / 18, 11 / 27 and 5.1 / 11, and a CPU-second served 165 to 171 payments against 194 to 253. Its runs at 60,000 calls a second are in [Performance](../docs/performance.md#one-machine).

## What stands in the way of 8,100 payments a second

CPU time. At that rate the servers did 1,090 to 1,120 payments per CPU-second, which is 7.1 to 7.4 of the 8 cores, and read p99 was about 200 ms. The gates held up to 5.3 cores. At that utilization 8,100 payments need 1,530 per CPU-second, so a payment must cost about a quarter less.
