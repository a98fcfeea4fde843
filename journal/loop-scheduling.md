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

The rate inside the gates has not been measured for the final code.
