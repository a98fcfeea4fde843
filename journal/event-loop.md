# The event loop

## Problem

0.1.0 and 0.2.0 both did about 650 payments per CPU-second, although two rounds had tuned single functions. An API call's logic takes 14 µs in a tight loop, 59 µs when each step follows a sleep of 300 µs, and 23 µs in bursts of 32. The node spent about 105. Most of the time went to waking threads and to cold caches.

Two prototypes, one for each tier, ran short work on one thread. At full size they took 159 cores down to 93, with 10 to 15% more latency. Each was a process global that built only on Linux, beside the old goroutine path, and neither ran in the simulation. [The design](../docs/design/event-loop.md) is one package for both tiers; [the store's part](store-loop.md) has its own entry.

## Design choices

| Question | Rejected | Chosen |
|---|---|---|
| How does table code wait? | State machines: a rewrite of the table layer. Goroutines on one thread: 0.65 of the CPU time in the prototype, at two to three times the p99 | Coroutines, behind waits that also serve goroutines |
| Is the loop a lock? | Yes: then nothing can run beside a job that is stuck on a disk | No. Locks stay, and a new worker replaces a stuck one |
| A task's context reaches another goroutine | A rule to detach first. One mistake would suspend the wrong goroutine | A comparison of goroutine identities, in three lines of assembly |
| A wait that nobody converted | A `Detach` before each | `Context.Done` detaches. At the `peak` mix, 8 of 11,000 calls a second left the loop |
| The end of a waiting task's context | A subscription or a timer for each wait | A sweep every 25 ms. Only a task that it finds twice subscribes |
| Sleeping | Always in a raw system call, which keeps the runtime's monitor awake in an idle process | That only while busy, and otherwise in the runtime's poller |

## Result

3 API nodes, 6 store nodes and the generator on one 32-core virtual machine; `peak` at 60,000 calls a second over HTTP, with a million accounts. Three alternating runs, before the tuning in the next table. 0.2.0 was measured for 10 s and the loops for 5 s, after at least 8 s of load. Latency is p50 / p99 in ms.

| | Payments per CPU-second | API cores | Write | Read |
|---|---|---|---|---|
| 0.2.0 | 598, 661, 662 | 6.4, 6.1, 6.3 | 10.2 / 19, 9.7 / 16, 9.5 / 14 | 3.1 / 6.9, 2.9 / 6.1, 2.9 / 5.8 |
| Loops on both tiers | 1,103, 1,040, 1,131 | 3.9, 4.0, 3.7 | 10.5 / 20, 11.5 / 24, 10.2 / 18 | 3.8 / 11, 4.1 / 12, 3.6 / 9.2 |

**That is 1.7 times, where the goal was 2, and p99 is worse.** Later steps of the default configuration ranged from 614 to 1,107, mostly because of the store's page faults and background work in a young cluster. [Performance](../docs/performance.md) has the release's longer runs.

## Each change by itself

The same load. Most variants were switched inside a running cluster, in steps of 3 to 5 s in random order, so the store's CPU time is too noisy to compare. The figures after "against" are the default's, in the same runs.

| Change | Figures | Verdict |
|---|---|---|
| Always park in the runtime's poller | API cores 4.3, 4.3, 4.5, 4.2, against 4.5, 4.1, 3.9, 3.7. Read p99 13, 14, 9, 19, against 8, 10, 11, 8 | The raw sleep stays |
| Requests wake the loop during a tick | API cores 4.0, 4.2, 3.9, against 3.9, 4.0, 3.7 | Deferral stays: 4% |
| No alignment of ticks | 1,077, 995, 1,125, against 1,103, 1,040, 1,131 | Inside the noise with three clients. It stays for the prototype's result with 40: storage nodes took 0.83 cores, not 0.98 |
| A batch starts 1 ms after a tick | Write p50 11.5, 10.5, 10.2, 9.7, against 10.5, 11.0, 10.8, 10.0; in an earlier series 11.8, 11.8, 9.5, against 10.5, 11.5, 10.2 | Kept for the 1 ms that it saves by calculation. The runs do not prove it |
| Repeated reads leave at once in a small cluster | Read p99 7.5, 9.2, 10.0, 9.2, against 8.2, 10.2, 10.5, 7.9 | Kept; weak evidence |
| The nodes of `lamina cluster` share no core | Read p99 7.8 to 11.8 (mean 9.3), against 9.7 to 12.5 (11.4); three clusters each | **Kept** |
| Three loops, not two | API cores 4.3, 4.4, 4.3, against 4.1, 3.9, 3.7. Read p99 9.0, 7.5, 7.4, against 10.2, 10.5, 7.9 | A node now gives up its third loop sooner |
| One loop, not two, at 14,000 calls a second each and a tick of 8 ms | API cores 2.3 to 2.4, against 2.7 to 2.9. Read p99 18 to 21, against 15 | The second started at 80%; see below |
| Further loops also defer their requests | 3% at that load, nothing at 20,000 | Rejected |
| Each busy loop of a process has its own cores (a2f0a64) | Mean read p99 10.2 against 11.4, but 9.1 against 9.3 once nodes share no core | Rejected |
| Every loop is pinned to one core | Read 3.7 / 11, 2.9 / 6.7, 2.9 / 7.7, against 4.3 / 17, 3.8 / 11, 3.5 / 10 | The best latency, but a process cannot know which core is free. Not shipped |
| A tick of 4 ms | API cores 3.6, 3.8, 3.8, against 3.9, 4.0, 3.7. Read p50 1.4 ms more | Rejected |
| A batch every 2 ms | 666, 973, 826 payments per CPU-second, and no faster write | Rejected |
| The tick at high priority; requests read 0.3 ms early; responses sent at once; a poll every 80 µs; fewer connections on the first loop; a scheduler slice of 0.1 ms; a quarter of the collections | Inside the noise | Rejected |

Two builds of the API node also ran side by side in one cluster, a core each on a busy machine, at 8,000 and 9,000 calls a second each. The figures are µs per call, for six pairs.

| Change | Without | With | Verdict |
|---|---|---|---|
| Prefetch the next task's stack | 76.5, 77.5, 76.5, 69.2, 70.6, 64.7 | 75.8, 75.8, 74.9, 67.6, 69.0, 63.0 | Kept: 2% in every pair but one |
| Pool attempts, GetItem's attributes (ac46b2f) and batch buffers | 74.9, 76.0, 76.1, 71.7, 70.9, 67.3 | 75.7, 75.7, 77.2, 72.5, 70.1, 68.0 | No gain. Only the batch buffers stay: they were a quarter of the allocated bytes, and need no lifetime rule in `kv` |

## Why p99 left the gates on 8 cores

**Each API node's two loops saturated while cores were idle.** `lamina cluster` gave five nodes on 8 cores two threads each, and the first loop also runs the store client. Four API nodes on the same cores nearly halved the median, which showed it.

The figures are read p99 in ms at 42,000 calls a second, with 300,000 accounts, in three runs of 5 s. Two clusters ran side by side on separate cores.

| Variant | Read p99 |
|---|---|
| None, six runs | 20 to 34 |
| Four API nodes | 14, 11, 13 |
| Four threads for each node | 16, 13, 16 |
| A fixed tick of 1 ms; of 2 ms | 33, 23, 21; 26, 23, 21 |
| Ticks that are not aligned, which also took 5% less CPU | 20, 17, 20 |
| Reads from all zones | 18, 25, 19 |
| Applies off the store's loop | 24, 23, 23 |
| Profile-guided optimization, with no less CPU | 19, 20, 24 |

So API nodes of `lamina cluster` now get four threads. A further loop also starts sooner, which was then measured by itself, alternately:

| A further loop starts at | Read p99 at 52,000 calls a second on 8 cores | Payments per CPU-second at 60,000 on 32 cores |
|---|---|---|
| 80% | 31, 20, 21 | 868, 1,055, 972 |
| **65%** | 21, 12, 17 | 860, 1,071, 998 |

Two more ideas were not kept:

- **A busy loop pins itself to the least used core.** The kernel's command line has `sched_vcpu_pack`, so we suspected that it stacks threads. Read p99 at 52,000 calls a second was 42, 41 and 28, against 86, 31 and 25.
- **Fewer connections on the first loop, and the tick at high priority.** The host's noise exceeded any gain.

## Wrong guesses

- **That allocation is what remains.** Pooled memory is as cold as new memory after a round trip. The profile is flat: the kernel has a third, mostly for sending responses, and no function of ours has over 1%.
- **That the tail comes from ticks or collections.** A probe logged every job of over 1.5 ms with its thread's context switches. Most were preempted by the kernel, 25 to 45 times a second in the cluster, for 2.3 ms each. With goroutines that delays a few calls; with a loop, all of them.
- **That more loops are free.** The second adds a fifth to a call's cost. A store client for each loop might win some of that back, with twice the messages. It was not built.
