# A storage node's read loops

## Problem

At the full-size peak a storage node's one loop was 73% busy while half of its four cores idled. Reads were 40% of that
loop, messages a quarter, and the applier a third. Larger nodes mean fewer messages, but a node of 8 cores with three
times the load needs over two loops.

## Options

| Option | Verdict |
|---|---|
| Pass reads from the loop to workers, as happens after 1 ms | Decryption, decompression and the reply's system call stay on the loop, and each message wakes two threads |
| Assign connections by their count, as [the leader](leader-threads.md#when-the-loops-are-used) does | Every node of a large cluster would pay for three loops' wake-ups at any load. That is the likely reason why a Raft follower takes 0.60 cores at half the peak, against 0.32 in 0.3.0. A node with three busy clients would never use a second loop |
| Hand the socket to another loop with `Transfer` | It makes a new `Socket`, which the TLS connection does not refer to |
| **Move the socket and its jobs, by measured load** | **Built** |

A job's loop is now an atomic pointer that changes only between two runs, so a job still never overlaps itself. The
descriptor moves to the other epoll instance, which reports its current readiness, so no event is lost. TLS does not
notice. A move costs two system calls.

Reads needed no new synchronization, because workers already read the same snapshots. Each loop has its own queue of
calls, and publishes the lowest version that they wait for. That also saves the applier a job for each step.

The leader has its own rule. Balancing adds one loop in 250 ms, and a new leader needs all of them at once.

## Result

One store node with all roles and `GOMAXPROCS=8` served three API nodes on a quiet 32-core machine, over HTTP. Steps
of 3 s, 1e59245 against 10a1186, which also has the [other cuts](store-cpu.md), three times alternately. No answer was
wrong. At 120,000 calls a second the node applies three times the writes of a full-size node, and serves eight times its reads.

| At 120,000 calls a second | One loop | Read loops |
|---|---|---|
| First loop's busy share | 0.94, 0.91, 0.96 | 0.46, 0.45, 0.40 |
| Read loops' busy shares, summed | | 1.48, 1.18, 1.15 |
| Write p50 / p99, ms | 44 / 88, 23 / 52, 36 / 76 | 13 / 28, 11 / 42, 10 / 22 |
| Read | 21 / 47, 9.2 / 32, 15 / 57 | 5.0 / 16, 4.1 / **74**, 3.8 / 13 |
| The node's CPU µs for each payment | 129, 97, 110 | 133, 118, 109 |
| Read at 90,000 | 7.4 / 26, 6.3 / 17, 6.4 / 19 | 3.5 / 12, 2.9 / 6.9, 2.8 / 7.0 |
| CPU at 90,000 | 142, 106, 110 | 138, 125, 113 |

So the further loops' wake-ups take back the other cuts' CPU time, on a node whose one loop was saturated. The cause of
the one high p99 is unknown. A node with two cores starts no read loop.

## Checks

Every storage node of the simulation and of package `storage`'s tests has read loops, whose count changes each 250 ms,
so its connections keep moving under all faults. `TestMovingConnectionKeepsItsFramesInOrder` moves a real socket at each
frame. The first test of waiting reads passed with the applier's wake-up removed, because the timeout of 8 ms answered
them; it now checks the simulated time.

## What stands in the way

- **One applier.** At the full-size peak it takes 0.2 cores, so a node can take about four times that load.
- **One connection uses one loop,** and workers beyond that.
- Readers take the read lock of the write buffer's root, whose cache line then moves between the cores.
