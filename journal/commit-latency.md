# The latency of a commit on separate machines

## Problem

At 550,000 calls a second on 100 machines with 4 cores, 0.1.0 took 56 / 119 ms (p50 / p99) for a write and 24 / 66 for a read. The target was 65% of that. A write took five round trips and waited for three ticks, and the leader exchanged packets with every API node on every tick.

**The target was missed, and at full size the release is slower than 0.1.0.** See [the total](#the-total-against-010).

## Method

`test/protocolmodel` runs the real store in simulated time, on a model of the machines' tunnels. It has no CPU time.

On real machines, commit f1f204d has a switch for each variant, except for the older version, which was not committed. All nodes changed their switches every 4 s, by the clock, so each variant had three or four intervals on the same machines. A figure is the median of the 1 s steps in those intervals, as the generators saw it. Variants that cannot matter differ by up to 10% at p50 and 15% at p99, which is the noise. Commit 5ac4850 removed the switches and the losing variants.

## Each change

In the model, with 40 API, 15 log and 40 storage nodes (one run of 0.3 s each):

| Variant | Write | Read | Packets/s of the leader | Of an API node, without HTTP |
|---|---|---|---|---|
| None | 30.3 / 46 | 12.3 / 24 | 22,100 | 4,900 |
| A timer for each batch | 28.0 / 38 | 12.8 / 21 | 23,200 | 5,100 |
| The batch at a fixed phase of the tick | 28.2 / 42 | 12.9 / 23 | 20,000 | 4,900 |
| Holders notify the leader | 31.5 / 43 | 14.2 / 22 | 28,800 | 4,800 |
| No append for the commit index alone | 30.7 / 44 | 12.5 / 22 | 19,300 | 4,800 |
| No repeated point read (a bound for counters in the version reply) | 30.2 / 43 | 12.2 / 22 | 22,600 | 4,000 |
| Tick of 4 ms | 30.3 / 43 | 12.2 / 22 | 29,900 | 7,200 |

With 3 API nodes the model gave 17.6 / 27 for a write, 16.3 with the batch timer, 16.6 with notices, and 15.2 / 23 with both and a shorter tick.

On a fifth of the cluster (8 API nodes, 16 store nodes) at 110,000 calls a second:

| Variant | Write | Read | What else changed | Decision |
|---|---|---|---|---|
| None | 38.9 / 82 | 17.4 / 46 | | |
| Holders notify the leader | 37.9 / 74 | 17.9 / 46 | From durable to verdict, 6.2 ms instead of 10.1 | Kept, up to 30 store nodes |
| Repeated reads wait for the tick | 37.9 / 74 | 17.4 / 45 | 30% fewer read messages | Kept, unless they are few |
| No append for the commit index alone | 39.9 / 84 | 17.9 / 48 | 20% fewer packets from the leader | Kept |
| A timer for each batch | 42.0 / 82 | 19.5 / 49 | 34% more batches | Kept with a least interval, on the model's evidence |
| The batch at a fixed phase of the tick | 43.0 / 82 | 18.9 / 45 | | Removed |
| Read at a version 5 ms older | 42.0 / 86 | 18.4 / 48 | 45% more repeated reads | Removed |
| No avoidance of slow peers | 37.9 / 88 | 16.9 / 52 | | Unchanged |
| Hedge at 3 × mean | 37.9 / 82 | 16.4 / 47 | | Unchanged |
| Records every 1 ms | 44.0 / 94 | 19.5 / 50 | | Unchanged |
| Tick of 8 ms | 45.1 / 88 | 20.0 / 48 | | |
| A second run: none | 44.0 / 90 | 19.5 / 48 | The tick was 6 ms | |
| Tick of 3 ms | 41.0 / 80 | 17.4 / 43 | | About this: 0.6 × the read latency |
| Tick of 2 ms | 45.1 / 92 | 17.9 / 46 | | |
| Tick of 3 ms, notices, late repeats | 37.9 / 74 | 17.4 / 45 | | |

On 2 API and 6 store nodes at the same rate per API node, that last combination with the batch timer took a write from 37.9 / 63 to 30.2 / 56, and a read from 16.1 / 33 to 14.7 / 36.

At full size no variant stood out. The cluster was recovering from [an overload](#what-only-full-size-showed), so these figures are high. Every row after the second includes the second, and every row after the third the third.

| Variant | Write | Read | Packets/s of the leader |
|---|---|---|---|
| None | 94 / 242 | 41 / 139 | 10,900 |
| Late repeats, no append for the commit index alone | 82 / 193 | 36 / 115 | 10,400 |
| A timer for each batch | 80 / 193 | 36 / 113 | 11,500 |
| Holders notify the leader (a Raft commit took 16 ms instead of 8) | 94 / 234 | 42 / 123 | 12,100 |
| A follower relays submissions and verdicts | 82 / 188 | 35 / 104 | 8,100 |
| ... and collects the notices, with a tick of 5 ms | 76 / 172 | 35 / 107 | 9,700 |
| Tick of 5 ms, as without the rule for large clusters | 84 / 205 | 37 / 119 | 13,500 |
| No repeated point read (wrong answers; a bound) | 88 / 238 | 36 / 123 | 10,700 |
| Records every 4 ms | 88 / 221 | 39 / 127 | 10,100 |

In a second run the relay gave 85 / 195 against 74 / 160 without it, and 74 / 178 with the notices. So **taking a third of the leader's packets away gained nothing**, and the relay was removed. **Counters in the version reply were not built**: even their bound showed no gain. The prefix table now ignores uncommitted batches and has four times the slots instead; that was not measured by itself.

## What the limit is

The API machines. At 13,750 calls a second, Lamina uses 1.5 of their 4 cores, the tunnel and the kernel another 1.1, and from outside they are 95% busy. Every exchange with the store then takes about twice its idle time, whichever node it goes to, and a write has four of them besides HTTP. The profile is flat: socket calls for HTTP are 17% of the process, the store client and RPC 16%, the scheduler 8%, and the rest is parsing, signatures and table logic.

| Attempt on the API machines | Result |
|---|---|
| 3, 8, 16 or 32 threads instead of 4 | Write p50 37 to 39 ms in all cases. Two threads could not hold the rate |
| Each thread on its own core; a lower priority | No change |
| A real-time priority | It starved the tunnel, and the node collapsed |
| Idle-priority loops, so that no virtual core halts | Write p50 50 ms instead of 37: the host's limit is real |
| Socket calls that bypass the Go scheduler | Write p50 76 against 80 ms, and 74 against 80, inside the noise. Removed |
| Keep TCP's delayed acknowledgements after a slow call | A call of over 40 ms costs up to two more packets, so slowness feeds itself. The option saved about a tenth of the packets, cost 1% of the CPU, and changed no latency. Removed |

## What only full size showed

Flushes had moved from 10 to 30 s apart, and a copied range waited for the next one. The new buckets of the status index therefore stayed on three nodes, which applied 290,000 keys a second against a median of 92,000. They fell behind, and the cluster refused calls for 20 s, in both runs. We first blamed the removal of the wait for spread ranges. A copy is now flushed within 8 s, and at once from three ranges.

## Deleted

The avoidance of a peer 60% above the mean, and the pool of batch buffers, had never shown a gain. Without the avoidance the model's write took 30.3 ms as before, and its read 12.3 against 12.4. The pool's removal was not measured by itself. The rule for large clusters stays, as one term of the tick's formula, because the shorter tick was slower in both full-size runs.

## Failover

A follower now asks whether the leader's machine refuses connections, which proves that the process has ended. The stall in `TestLeaderFaultStallsCommitsBriefly` fell from about 390 ms to 112 and 144. A silent leader still takes the timeout.

## The total against 0.1.0

The manual of 0.2.0 has the table. The gains that the switches showed inside one run did not appear between the releases: 3 + 6 nodes were equal within a noise of 50%, a fifth was up to 10% slower, and full size 20 to 30% slower for writes and for read p99. An API process used 1.52 cores against 1.45, on machines that had none to spare. That is the likely cause, but the changes of this entry were not excluded: 18% of the read messages waited for their version, 5.6 ms on average, and the dropped commit-only appends and the late repeats both add to a read's tail. `baseline` was not rerun.

| One machine, 60,000 calls/s, in order | Payments per CPU-second | API cores | Store cores | Write | Read | Steal time (s) |
|---|---|---|---|---|---|---|
| 345d2ec | 608 | 6.24 | 7.04 | 12.3 / 39 | 3.7 / 14 | 84 |
| 19b89cf | 632 | 6.62 | 6.19 | 10.8 / 22 | 3.3 / 8.1 | 28 |
| 345d2ec | 621 | 6.20 | 6.85 | 13.8 / 35 | 4.0 / 12 | 131 |
| 19b89cf | 643 | 6.66 | 5.99 | 15.4 / 176 | 4.9 / 109 | 167 |
| 345d2ec | 649 | 5.88 | 6.59 | 10.0 / 17 | 3.1 / 7.2 | 5 |
| 19b89cf | 663 | 6.28 | 5.92 | 9.7 / 17 | 3.0 / 6.5 | 1 |

- **Saturation.** A fifth of e7edab6 held 140,000 calls a second and collapsed at 170,000 in both runs; 0.1.0 held 166,000 in one of three. At full size, 0.1.0 answered 692,000 on the machines of the trials, and its run on the final machines was lost: loading took 57 s instead of 22, and the timetable ended it. The same timetable cut off the final checks of e7edab6's overloaded runs, and one such run of a fifth before its report.
- **The leader's loss** stalled commits for half as long as in 0.1.0, yet failed 15,869 calls, against 5,119 in an older run on other machines. The backlog tips the API nodes into a state with twice the packets per call, which they leave only slowly.
- **1,005 processes.** The record interval now grows with the storage nodes, to 24 ms here, and the leader used 1.2 cores at every rate. The 20 machines with 50 processes each used 4.3 of 8 cores at 5,000 calls a second, and above that sent up to 50,000 packets a second with thousands of retransmissions. Offered 35,000 and 50,000, the cluster answered 23,900 and 14,500. The next step is fewer, larger nodes, or batches that reach fewer storage nodes.
