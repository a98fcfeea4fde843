# What ends the gates on 8 cores

## Problem

2 API and 3 store nodes shared 8 cores of a quiet machine. `test/measure/gate-rate` ran with steps of 40 s, three times alternately:

| | 0.3.0 | 05845af9 | Target |
|---|---|---|---|
| Payments a second inside the gates | 4,611, 4,587, 4,595 | 5,409, 6,229, 6,206 | 8,100 |
| Payments per CPU-second at 40,000 calls a second | 955 to 979 | 1,107 to 1,156 | |

52,000 calls a second were outside the gates, with about two cores idle.

## Method

A probe (f4f7b01f) logged each turn of a loop that took over 2 ms, with its CPU time, its wait in the run queue, a change of thread and a collection in progress. Each run had a new cluster, HTTPS, 300,000 accounts and 52,000 calls a second for 18 s. No answer was wrong. The probe's own system calls make a loop easier to preempt, so the second series (1bb72f11) had only switches.

One burst decides the p99 of so short a run. The *typical p99* is therefore given too: the median of the reads' p99 over intervals of 100 ms.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Each API node started a fourth loop at 1.95 cores, so 11 loops shared 8 cores | Each API loop spent 16 to 20% of its time in run queues, against 2 to 6% with two loops. With as many loops as processors all of them park, and each changed threads 250 to 600 times a second | A loop that would leave no unclaimed core starts at 88%, not 65%, unless the others are saturated |
| The runtime preempts a loop every 10 ms, and another thread often takes it | 20 changes a second for each loop. In 18 s, 21 to 215 of the API nodes' changes took over 2 ms, and 6 ms on average | The loop passes through the scheduler on its own processor, now every 7 ms. At 4 ms that left 2 to 17 changes a second |
| A collection stops a loop for 5 to 20 ms | An API node collected every 1.5 s. Each task starts without credit, so it must assist | The heap grows until collections are 10 s apart, by at most 1 GiB (1.5 in these runs) or a twelfth of the memory |
| A tick of 2 ms moves 50 calls at once through every node | Read p50 was 4.5 ms, and 2.7 with a tick of 1 ms | The tick is 1 ms from about 21,000 calls a second on a node |
| A loop waits for a background thread until the next timer interrupt | 20 waits a second in the cluster, of 2.9 ms each. The longest runners were the flush and the mapping of huge pages | Both yield their core, the flush every 0.2 ms |

## Each change

Runs in which the host withheld more than about one CPU-second are left out: six of the second series' 14.

| Series | Variant | Typical p99, ms | Read p50 / p99 of the run | Payments per CPU-second |
|---|---|---|---|---|
| Probe | No change | 22.5, 14.3 | 9.0 / 250, 4.7 / 22 | 1,070, 1,185 |
| | Rarer collections and shared deferrals, in the first run on that machine | 352 | 225 / 688 | 984 |
| | ... and further loops from 90% | 15.9, 9.5 | 6.1 / 168, 4.1 / 117 | 1,115, 1,219 |
| | ... and no preemption | 10.2, 14.3 | 4.5 / 24, 5.0 / 29 | 1,200, 1,138 |
| | ... and a tick of 1 ms | 7.0 | 2.7 / 17 | 1,114 |
| Switches | No change | 21.0 | 7.7 / 40 | 1,086 |
| | **All** | 8.1, 8.4 | 3.1 / 188, 3.1 / 35 | 1,093, 1,077 |
| | All but the yields | 11.5 | 4.2 / 168 | 1,088 |
| | All but the rarer collections | 7.9 | 2.9 / 104 | 1,113 |
| | All but the shared deferrals | 7.8, 9.2 | 2.6 / 14, 3.7 / 121 | 1,115, 1,051 |

Together the changes cut the typical p99 by more than half. **No run was inside the gates, and the cost is unchanged:** the shorter tick spends what the fewer loops save. The yields rest on one run.

Two changes have no measured gain here. The rarer collections halved their count, from 22 to 12 with the start, and raise a busy node's memory. Further loops now [defer their requests](event-loop.md#each-change-by-itself) with the first, which once gave 3% at a tick of 8 ms; a node of a large cluster slept 4,300 times a second. Reads also find their range through the index, which was 1% of such a node. Neither was measured alone on separate machines.

The yields have a cost beside a CPU-bound program, since each forfeits the rest of a time slice. On Linux 7.3, with such a program on the same core of a busy machine, a background flush of 24 MiB took 4.6 and 5.0 s with values of 100 bytes, against 2.6 and 4.3 s without the yields. With values of 60 kB it took 3.1 and 3.4 s, against 1.0 and 2.2. Yielding by elapsed time was no better. After a late flush, the next 32 do not yield.

The growth first applied to any load. The first access to that memory then took half of an API node's CPU time during 5 s of `breadth`'s pages, and a counted Query page fell to 186 to 281 calls a second, against 0.3.0's 505 to 587. So the heap grows only after three collections of a load, and not if they would still be under 4 s apart.

## Separate machines that withhold CPU time

c1056e14 ran on 69 API nodes of 8 cores, at 1,830,000 offered calls a second. They saturated with 2.5 cores idle.

| Finding | Change |
|---|---|
| Five loops were busy all the time, but computed for only 3.3 cores and waited in run queues for 1.75. The count of loops followed the CPU time, so it stayed near 3.3 / 0.65 and oscillated | With spare cores, a node also adds a loop at 80% of elapsed time. It removes none while one is saturated |
| Following the loops between threads took 3.9% of the CPU time, against 1.2 to 1.8% in an earlier run on other machines. The suspect is the pass through the scheduler, then every 2 ms: where woken threads start late, it finds other goroutines still queued | The interval is 7 ms, and a loop is followed to at most 8 threads in 100 ms |

Only unit tests cover the first change. Why the kernel leaves those threads waiting beside idle cores is not known.

## Rejected

| Idea | Result |
|---|---|
| Keep all other threads off the claimed cores | They crowd on the last one with any unpinned loop. Read p99 was 270 to 2,000 ms in four runs |
| No pinning | Typical p99 17.4, against 10.2 and 14.3 |
| Two loops at most; three or four nodes with one loop | Saturated at 54,000 calls a second, with two clusters on the machine |
| Eight processors for each node; no flushes | No better in that series, whose run queues hid all else |
| Profile-guided optimization | Not tried again after [three trials without a gain](api-call-cost.md#rejected) |

## The tick of a large cluster

`test/protocolmodel` with tunnels, 40 API, 15 log and 40 storage nodes; one run each, not committed.

| Variant | Write | Read | Packets a second: API node, leader |
|---|---|---|---|
| Tick of 8 ms | 30.0 / 40 | 12.8 / 23 | 3,100, 16,100 |
| 4 ms | 30.4 / 43 | 13.4 / 23 | 7,100, 30,600 |
| 4 ms, with a batch every 8 and one zone for diverted reads | 29.9 / 40 | 12.5 / 20 | 6,300, 23,100 |
| A batch starts 1.5 read latencies after the tick | 29.0 / 47 | 13.0 / 28 | 3,800, 18,900 |
| Diverted reads prefer a node that already has a message | 31.1 / 40 | 12.8 / 23 | 3,000, 15,600 |
| Diverted reads prefer one zone | 30.6 / 40 | 12.7 / 22 | 3,200, 16,000 |

The wrong guess was that the tick's wait can be removed. With half the tick, the leader's exchanges take as much longer as the wait is shorter. Nothing was changed, and 10 and 5 round trips remain out of reach.

## Breadth

All cases ran against 0.3.0 for 0.4 s each, three times alternately, at 247a05e8, with one API and three store nodes on 4 cores of a busy machine. The median ratio of the best runs was 1.07. Runs of one build differed by up to a factor of two, and over 20 cases were below 0.93, so this does not show that none is slower. Two pairs on a larger machine were disturbed by its host.

The worst was TransactWriteItems of ten items of 350 kB: 18 to 20 calls a second against 26 to 45, at the same CPU time. It was as slow before the yields. By itself it ran at 38 and 39 against 33 and 40, so the suspect is the background flush of the preceding cases' data.

## What stands in the way

- **CPU time.** At 52,000 calls a second the servers use 6.3 to 6.5 of the 8 cores, 4 of them in API nodes. 8,100 payments a second would need 7.4. A saturated loop, which never sleeps, still took 74 µs for a call beside a second cluster, so wake-ups are not the main cost. Half of the samples in user space fall on 500 instructions, mostly just after loads and atomic operations, which suggests cache misses. None has 1%.
- **A burst 12 s into most runs,** also without flushes. The generator then refreshes its 2,700 reserved connections within two seconds, and many of those move to another loop. That is the suspect, and is not proved. Once calls wait 50 ms, the generator opens 1,500 more connections, whose handshakes prolong the burst to about 300 ms.
