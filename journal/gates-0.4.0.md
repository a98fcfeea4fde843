# The gates on 8 cores, and the comparison for 0.4.0

## Problem

[The last series](latency-gates.md) held 5,409 to 6,229 payments a second inside the gates, against a target of 8,100. It left a burst unexplained, and a case of `breadth` at 0.45 times 0.3.0.

## Method

2 API and 3 store nodes ran `peak` over HTTPS on 8 cores of a 32-core virtual machine. The build was b3752cbc with switches, which were not committed. A script laid the generator's timeline over each process's collections, the files that flushes wrote, the count of loops and the steal time. The *typical p99* is the median of the reads' p99 over intervals of 100 ms.

The first series had one cluster, for 30 s at each rate. The second had two clusters side by side, for 14 s at 50,000 calls a second, and one run of each variant. A third series is void, because the host withheld up to half of the CPU time. No answer was wrong.

## What ends the gates

| Cause | Evidence | Change |
|---|---|---|
| The generator refreshed its reserved connections all at once | In 7 of 18 runs of the second series, a burst of over 1 s started 18.3 to 18.6 s into the load, or covered that instant, with a p99 of 220 to 300 ms. Those connections open just before the load, and expire after 20 s. Each also displaced an active connection, and then moved to another loop | The refresh takes 10 s, and its connections stay the last choice (7b14c2b3). **This is no gain of Lamina's;** all builds below have this generator |
| A backlog of 20 ms started a further loop for 30 s, even with no core for it | At 46,000 calls a second, a node went from two loops to four after one burst. At 52,000 with four, a read's median was 16 and 17 ms, with and without the refresh, while 1.3 cores were idle. Four loops on four processors all park, and none is pinned | Without an unclaimed core, the shortage must last 2 s (f9228f12). Its own gain was to come from the void series |
| A collection on an API node | One every 4.5 s on each node. Intervals with one had a median p99 of 22 to 43 ms in every variant. On a busy machine, marking took 20 to 30 ms of CPU time, mostly in the loops' tasks. The live heap is mostly connections, of which the generator keeps 1,300 on a node | None |
| Flushes and compactions | They overlapped 31 to 89% of the intervals. With the default settings, those had a median p99 of 8.7 and 11.9 ms, against 10.1 and 4.9 in the few with no event | None |

The kernel's command line has `sched_vcpu_pack`. That probably explains why unpinned threads wait beside idle cores.

## Variants

| Variant, at 50,000 calls a second | Typical p99, ms | Read p50 | Payments per CPU-second |
|---|---|---|---|
| No change; mostly three loops on each API node | 11.5, 8.7 | 4.0, 3.2 | 998, 1,019 |
| No loop without an unclaimed core: two and three | 10.0 | 3.9 | 997 |
| ... and a loop never gives up its core | 7.2 | 2.9 | 1,021 |
| Two loops at most | 12.8 | 5.9 | 1,056 |
| Two loops, and a tick of 2 ms | 9.7 | 4.7 | 1,155 |
| Three loops, and a tick of 2 ms | 10.5 | 4.5 | 1,068 |
| Three loops, on eight processors | 13.3 | 4.9 | 992 |
| Three loops that yield their core in each turn | 13.4, 13.8 | 5.0, 4.2 | 994, 1,003 |
| ... and are not pinned | 28.9 | 10.8 | 1,012 |

Seven further combinations had a typical p99 of 8.6 to 19.5 ms. No run was inside the gates, and the steal time of a run ranged from 0.2 to 2.8 CPU-seconds, so only the last row is clearly different. At saturation, three loops, four, and four of which three keep their processor gave 9,400 to 9,900 payments a second.

| Not done | Why |
|---|---|
| 2 GiB of garbage between an API node's collections, or a larger heap on store nodes | They cost memory, and their series is the void one |
| Profile-guided optimization | [Three trials](api-call-cost.md#rejected) had no gain |
| Fewer allocations | The largest site has 13% of the bytes, and is the received messages. Only one was removed: 3% came from payment requests that exceeded a connection's buffer of 3 KiB |

## Large calls in `breadth`

The slow-call log showed the cause at once: a transaction of ten 350 kB puts waited up to 330 ms in the phase `admission`. The wrong guess had been the flush of the preceding cases' data.

Batch work starts with a low rate if interactive calls have just finished, and took them to continue for 300 ms. Meanwhile its own use of the CPU counted as their queue. Each slow case follows an interactive one, and a case lasted 400 ms. A client that sends many small calls and then a large one paid the same.

Now four probes without an interactive call end that first limit, if those calls had been frequent and none is still running (21a04c0a). Shortening the 300 ms in general was rejected: one pause of a client would then start all the batch work that fits in memory.

## Result

28fdfc47, 0.3.0 (e059c36) and PostgreSQL 18.6 ran in three rounds on one 32-core virtual machine, with 300,000 accounts. Both builds had the generator of 28fdfc47 and HTTPS. No answer was wrong, and no run reaches steady compaction. Latency is p50 / p99 in ms.

**For the gates, two groups of servers ran side by side** on 8 cores each and one disk: the two builds, or PostgreSQL at two rates. So did the builds at saturation. That lowers all three, and perhaps unequally: alone, on other machines, 0.3.0 held 4,600 and PostgreSQL, in steps of 5 s, 2,700. The host withheld up to 34 CPU-seconds in a search of 160 s.

| | 28fdfc47 | 0.3.0 | PostgreSQL | Target |
|---|---|---|---|---|
| Payments a second inside the gates; steps of 40 s, about 400 apart | 5,154, 5,957, 4,738 | 3,793, under 3,379, 3,378 | 2,276, 1,886, 1,493 | 8,100: **missed** |
| At saturation, 12 s | 9,575, 9,939, 8,809 | 9,649, 9,391, 9,056 | 3,480, 3,496, 2,964 | 13,000: **missed** |
| Write at 3,000 calls a second, 8 s | 1.7 / 3.3, 1.8 / 3.6, 2.24 / 4.4 | 3.0 / 6.5, 3.3 / 7.7, 5.1 / 10 | 1.6 / 3.1, 1.9 / 5.1, 2.2 / 5.6 | 2.2 / 6: met in two runs |
| Read | 0.45 / 1.2, 0.48 / 1.5, 0.56 / 1.4 | 0.67 / 2.5, 0.75 / 2.9, 1.6 / 4.1 | 0.29 / 0.7, 0.33 / 1.2, 0.38 / 1.0 | 0.5 / 1.5: met in two runs |
| Payments per CPU-second there | 189, 184, 161 | 198, 183, 227 | 310, 282, 240 | |

Inside the gates that is 2.3, 3.2 and 3.2 times PostgreSQL, but 1.9 times its earlier 2,700 by the median. At saturation it is 2.8, 2.8 and 3.0 times. PostgreSQL was limited by the write gate, and 28fdfc47 by the read gate.

**This series shows no gain over the last one in the gates.** The generator's burst is gone: the worst interval of the nine runs had a p99 of 28 to 139 ms, and none was at that instant.

| Calls a second | Read p99 of the run | Typical p99 | Intervals above 10 ms, of 400 |
|---|---|---|---|
| 35,000 | 9.2 | 5.8 | 41 |
| 38,000 | 7.3, 11.5 | 5.5, 6.3 | 25, 60 |
| 41,000 | 13.3 | 5.2 | 44 |
| 44,000 | 11.0, 10.0, 12.8 | 6.1, 6.0, 6.5 | 65, 52, 66 |
| 47,000 | 54 | 16.1 | 317 |
| 50,000 | 20 | 8.7 | 150 |

3 API and 6 store nodes then shared all 32 cores with the generator, with a million accounts, at 60,000 calls a second for 10 s. There was time for only two rounds.

| | Payments per CPU-second (target: 1,350, **missed**) | Write | Read |
|---|---|---|---|
| 28fdfc47 | 726, 781 | 7.7 / 16, 6.3 / 13 | 2.8 / 7.8, 2.2 / 6.5 |
| 0.3.0 | 751, 803 | 14 / 27, 12 / 23 | 4.6 / 13, 3.5 / 10.5 |
| `baseline` (a177b17) | 389, 399 | 29 / 88, 56 / 209 | 17 / 58, 37 / 152 |

Only 28fdfc47 was inside the gates, at 3% more CPU time than 0.3.0.

All 75 cases of `breadth` ran three times for 0.4 s, with one API and three store nodes on 16 cores for each build, side by side. The median ratio of the best runs to 0.3.0's was 1.34. **Five cases are at or below 0.97:**

| Case | Ratio | On another machine, before the change to pacing |
|---|---|---|
| Query of a 1 MiB page of small items | 0.70 | 0.72 |
| DeleteTable of small items, one call | 0.88 | 0.95 or more |
| TransactGetItems of ten 350 kB items | 0.92 | 0.95 or more |
| Scan of a 1 MiB page of small items | 0.95 | 0.95 or more |
| TransactWriteItems of ten 350 kB puts | 0.97 | 0.51 |

BatchGetItem of ten 350 kB items rose from 0.60 to at least 0.97. The runs of the last four rows overlap 0.3.0's, but the Query's do not. It takes less CPU time than in 0.3.0, and on a busy machine its first calls still waited 50 to 75 ms for admission. The suspect is that a Query holds a slot until it turns out to be large, and so counts as a running interactive call.

## What stands in the way

- **The gates: pauses first.** From 35,000 to 44,000 calls a second the typical p99 is 5 to 6.5 ms, and 6 to 17% of the intervals decide the result. Collections on API nodes are the largest known cause. Each task must assist, so a loop marks instead of serving.
- **Then CPU time.** Near the gates a CPU-second serves 960 to 1,060 payments, so 8,100 would take all 8 cores. At 50,000 calls a second a payment took about 610 µs in API nodes and 380 in the store.
- **Saturation.** With the largest batches it still takes about 540 and 245 µs, and 13,000 allows 615 in all. The profile of an API node is flat: sending to sockets has 17%, and no function of ours has over 1.1%.
- **32 cores.** The same load costs a third more than on 8 cores. More nodes exchange more and smaller messages; that share was not measured.

## Open

The slow-call log's `duration` of a large upload omits its wait for admission, so its phases can add up to more. No fix has been tried.
