# Where the time goes at full size, after 0.3.0

[The table for 0.3.0](where-the-time-goes-0.3.0.md) has the method and the limits. The full size is 40 API, 40 storage, 15 log and 5 sequencer machines, with 40 generators. Sequencers have 8 cores and the others 4. Traffic passes through tunnels that use those cores. Clients use HTTPS, and the data fits in memory.

**Each figure is one run. Only [the last](#release-040) reported violations, and no run found wrong data.** Latency is p50 / p99 in ms. There were eleven sets of machines, A to K. Their speeds differ by up to half, so only figures of one set are comparable.

## Questions that needed separate machines

1. What do the leader's connection loops, self-clocked messages, resident reads and fair queueing do beside 0.3.0?
2. Do the hard cases of 0.3.0 remain: new tables, overload, a slow leader and the loss of its zone? Does a refill finish, and does one feed follow the peak?
3. Proxies, the order tree and relayed pushes start at 48 storage nodes. At twice the size, do they work, and what saturates first?
4. On 1,200 cores, with API and storage nodes of 8 cores, what saturates first on the way to 1,830,000 calls a second, and does fixing it reach that rate?
5. Does a quarter of the full size, in three sites with packet loss and a bandwidth limit, survive a region's destruction and replacement?
6. With steal time in the leader's choice and throttling on its queue, do the hard cases hold at the full size?
7. Does 4 TB hold the peak, and does an erased node's refill finish beside it? Do the contended workloads keep their rate on separate machines?
8. Does the release commit 250,000 payments a second with no dropped call, and how does that compare with a smaller cluster on the same machines, at an equal load per core?

## The peak: 550,000 calls a second

| Machines | Build, in the order run | Write | Read | Failed calls | Payments per CPU-second | Bare round trip |
|---|---|---|---|---|---|---|
| A | 1e59245 | 188 / 2,425 | 172 / 3,736 | 9,651 | 551 | 6.5 |
| A | 0.3.0 | 90 / 819 | 49 / 737 | 0 | 578 | 5.5 |
| A | 1e59245 without the bulkhead | 80 / 393 | 43 / 319 | 0 | 591 | 5.7 |
| B | fa806e5, 10 million accounts | 41 / 113 | 20 / 76 | 0 | 730 | 3.2 |
| C | 800f707 | 82 / 516 | 38 / 459 | 0 | 627 | 5.3 |
| C | 0.3.0 | 242 / 3,146 | 180 / 3,146 | 149 | 579 | 5.2 |
| C | 800f707 | 123 / 836 | 49 / 786 | 0 | 588 | 6.5 |

The steps lasted 40 to 60 s. The hosts of C withheld up to 4 of a voter's 8 cores, which put the peak near that cluster's capacity.

**The bulkhead had passed every test on one machine, and collapsed here.** One wait of 20 ms marked a storage node as overloaded, so most reads shared one small limit. [It now needs a standing queue](slow-nodes.md).

At half the peak, 800f707 was no better than 0.3.0 on C: 417 against 430 payments per CPU-second, and a write of 47 / 180 against 41 / 125.

## The table: fa806e5 on B

| | Measured | Limit | How counted | Ratio |
|---|---|---|---|---|
| Write | 41 / 113 | 13.3 | Four bare round trips of 3.2 ms, and a sync of 0.5 | 3.1 |
| Read | 20 / 76 | 6.4 | Two bare round trips | 3.1 |
| Payments per CPU-second | 730, on 102 cores | 2,650 | The estimated floors, as for 0.3.0 | 3.6 |

That is 12.8 bare round trips for a write and 6.2 for a read. 0.3.0 took 16 and 7.7 on other machines, and the targets are 10 and 5.

| Phase | p50 / p99 | Machines' medians: half, 90%, last |
|---|---|---|
| A payment inside the API node | 36 / 97 | 37, 42, 62 |
| A GetItem inside the API node | 14 / 47 | 15, 18, 23 |
| Read version | 4.9 / 20 | 4.9, 6.9, 11 |
| One read message | 4.8 / 20 | 4.9, 6.6, 9.8 |
| Append | 7.9 / 28 | 7.8, 9.6, 13 |
| ... its sync | 0.4 / 3.8 | 0.4, 0.7, 1.0 |
| Submit | 7.6 / 22 | 7.6, 9.4, 13 |
| ... its Raft round | 3.0 / 7.4 | |

The [calls' own phases](call-phases.md) give the mean waits, timers included. A write waits 11.6 ms for its reads, 3.8 for its batch, 9.2 for the append, 8.2 for the verdict and 3.9 for its event loop. A read waits 10.4 ms for its version, about half of it for the client's tick, and 2.8 for its loop.

| Share of the median machine's cores | Computing | Sending: system calls; tunnel and kernel | Withheld by the host | Idle | Disk busy | First event loop busy | Threads waiting for a core |
|---|---|---|---|---|---|---|---|
| API | 25% | 8%; 29% | 4% | 34% | 0 | 48% | 1.2 |
| Storage | 17% | 7%; 17% | 5% | 54% | 1% | 32% | 0.3 |
| Log | 10% | 3%; 15% | 2% | 70% | 16% | 45% | 0 |

**Why the last were last:** slower machines. The last API node lost 0.9 cores to its host. The busiest storage node applied 5% more keys than the median.

**So calls still mostly wait,** for the tick and for exchanges that take 1.5 to 2.5 bare round trips. The API nodes use half of the CPU time, and saturate first. A storage node's first loop is no longer near its limit.

## Hard cases

| Case | B, fa806e5 | C, 800f707 |
|---|---|---|
| New tables, with `WarmThroughput`, get the peak at once | 98% of the payments in the first 3 s, at 45 / 125. No refusal | 94.6%, at 123 / 1,475. No refusal |
| Overload | Of 750,000, 950,000 and 1,400,000 calls a second: 742,000, 872,000 and 913,000. No failed call | Of 750,000 and 1,800,000: 593,000 and 583,000, with 89,000 and 167,000 failed calls. The leader's machine lost 3.7 cores |
| The leader is stopped for 80 of every 100 ms | It left after 5.2 s, and p99 was near normal after 11 s. 9 calls failed. The median write then stayed at 61 ms, against 43 | It left after 3.3 s. 4,016 calls failed, and the backlog had not drained after 10 s |
| A zone is cut off, API nodes included | Not the leader's. No failed call. p99 was under 300 ms after 18 s | The leader's. Commits stalled 157 ms. The other API nodes could serve only 470,000 calls a second |
| A storage node with 1.35 GB is erased | It copied 780 MB in 6 s. No range lacked a replica after 23 s. Write p99 was 129, against 113 | |
| One feed, on 8 cores | 97,000 to 169,000 transactions a second, against 149,000 written. Median lag 0.9 to 2.9 s | Into `/dev/null`: 113,000 to 183,000, after a slow first 6 s, whose lag it kept. Into `test/feed-check`: 60,000 to 73,000 |

**b3752cb held them on J,** in two runs with no failed call:

| Case | Result | Target |
|---|---|---|
| New tables, with `WarmThroughput` | 98.9% of the payments in the first 3 s, at 44 / 152. No refusal | 95% |
| Overload | Of 950,000 calls a second, 939,000 at 119 / 999. Of 1,900,000, 1,082,000. The generators dropped the rest, at their limit of 328,000 calls in flight | 90% of the capacity |
| The leader is stopped for 80 of every 100 ms | It left after 2.9 s, and p99 was back after 5 s. From 10 s on a write took 48 / 152, against 50 / 233 before | Normal within 10 s |
| The leader's zone is cut off, API nodes included | Commits stalled 312 ms. From 10 s on a write took 59 / 197, against 48 / 246 before | Three times the p99 after 10 s |

J's hosts were less busy than C's, so the gain is not all the code's.

## Twice the size

80 API, 80 storage, 30 log and 5 sequencer machines, with relays. 0.3.0 did not run on these machines. On others it answered 1,100,000 calls a second at 90 / 451, and at most 1,390,000.

| Machines, build | Offered | Answered | Write | Read | Payments per CPU-second |
|---|---|---|---|---|---|
| D, 759db9f | 550,000 | 550,000 | 53 / 205 | 25 / 156 | 478 |
| | 1,100,000 | 1,095,000 | 90 / 754 | 45 / 688 | 596 |
| | 1,400,000 | 1,243,000 | 1.2 s | 1.5 s | 610 |
| | 1,830,000 | 1,425,000, with 202,000 payments | 2.2 s | 2.5 s | 684 |
| E, 17249d7 | 1,100,000 | 1,080,000 | 115 / 2,621 | 54 / 4,129 | 593 |
| | 1,400,000 | 1,278,000 | 467 / 2,359 | 770 / 2,818 | 622 |

**The relays work, and no gain in capacity is shown.** The leader sends 11,300 packets a second, fewer than at the full size without them. Three other things saturate together:

| At 1,100,000 and 1,400,000 on D | Busy | Effect |
|---|---|---|
| A log node's one loop | 66%, 72% | An append takes 18 and 38 ms, with a sync of 0.9. Compressing pushes is a third of its CPU time. Log nodes are also the proxies, so a submission takes 22 and 48 ms, with a Raft round of 6 and 8 |
| The leader's ordering thread | 67%, 83% | It leaves little room for 1,830,000 |
| The API nodes' loops | 57%, 88% | With the tunnel, their four cores are full |

**The leader's loss at 1,100,000 failed calls in both runs.** On D, commits stalled 150 ms, and then [hedged appends](bugs/append-hedge-storm.md) overloaded the log nodes: 95,724 calls failed. E had the first version of that fix, and does not test it: [the leader's host](bugs/leader-stays-under-steal.md) had stopped the commits 3 s before the kill, and 286,000 calls failed.

## 1,830,000 calls a second

Four runs on at most 1,200 server cores, each on new machines, with five sequencers of 8 cores and a generator for each API node. Each removed the bottleneck of the one before. [The regions' run](regions.md#on-separate-machines) answers the fifth question.

| Machines, build | API, storage and log nodes × cores | Highest rate with no dropped call | Answered of 1,830,000 | What saturated |
|---|---|---|---|---|
| F, 05845af | 69 × 8, 54 × 8, 42 × 4 | 550,000, at 59 / 229 | 1,531,000 for 20 s | [The leader's deciding thread](leader-threads.md#on-separate-machines), at 385,000 transactions a second. Log nodes' loops were 60% busy |
| G, 2909bf4 with c1056e1 and 9db03e5 | The same | 1,100,000, at 84 / 1,245 | 1,652,000 for 30 s | API nodes, which [started too few loops](latency-gates.md#separate-machines-that-withhold-cpu-time). The slowest storage appliers were 93% busy. The leader's thread was at 49%, and [log nodes' first loops](log-node-threads.md) at 17% |
| H, e6831e9 | 78 × 8, 66 × 6, 27 × 5 | 1,500,000, at 65 / 434 | All for 12 s; 1,424,000 over 60 s | The leader's host withheld up to 3.5 cores. After the transfer, [refused submissions overloaded its successor](bugs/refused-submissions-overload-leader.md) |
| I, 584ddac | The same | 1,500,000, at 62 / 426 | **1,823,738 for 60 s** | Nothing in the cluster |

F had 10 million accounts, and the others 30. The layout and the hosts' steal time changed too, so no row isolates a change. No run was long enough for steady compaction.

**On I, 246,671 payments a second committed for 60 s.** That is all but 0.2% of what the rate offers, since 1% of the payments are declined. No call failed, and 241 of 111 million attempts were refused. **The generators dropped 172,444 calls,** 0.16%, after 2 s in their own queues, so the target of none is missed.

| 584ddac on I | Measured | Limit | Ratio |
|---|---|---|---|
| Write | 80 / 1,835 | 23.3: four bare round trips of 5.7 ms, and a sync | 3.4 |
| Read | 40 / 1,835 | 11.4 | 3.5 |
| Payments per CPU-second | 704, on 350 cores | 2,650 | 3.8 |

At 1,100,000 calls a second the same machines gave 47 / 147, 23 / 98 and 678. They did not run the full size, so the comparison at an equal load per core is missing. Against B, the cost is 4% higher and the median write twice as long, on a network with 1.8 times the round trip.

| Phase | p50 / p99 | Machines' medians: half, 90%, last |
|---|---|---|
| A payment inside the API node | 75 / 245 | 74, 95, 172 |
| A GetItem inside the API node | 31 / 118 | 31, 41, 72 |
| Read version | 14 / 73 | 14, 22, 41 |
| One read message | 10 / 67 | 9.9, 17, 30 |
| Append | 12 / 55 | 11, 19, 35 |
| Submit | 21 / 111 | 21, 29, 48 |
| ... its Raft round | 4.0 / 45 | |
| Bare round trip, API to storage | 5.7 / 42 | |

| Share of the mean machine's cores | Computing | Sending: system calls; tunnel and kernel | Withheld by the host | Idle | Busiest serial stage |
|---|---|---|---|---|---|
| API | 24% | 7%; 18% | 10% | 40% | |
| Storage | 24% | 8%; 17% | 7% | 43% | The applier: 44%, and 71% on the last |
| Log | 16% | 4%; 16% | 6% | 57% | The first loop: 20% |
| Leader | | | 14% | 42% | The deciding thread: 71% |

**Why the last were last:** their hosts. The last API node lost 3.3 of its 8 cores. The p99 of 1.8 s arises outside the API nodes, whose own was 245 ms. Five generators lost 2.1 to 3.1 of their 6 cores, and 3.4% of all calls waited because a generator had 8,192 in flight. Which generators dropped calls was not recorded.

**The leader's kill** at 1,830,000 stopped writes for about 0.35 s, and failed no call. The backlog took 15 s to drain, with 487,000 refused attempts and 136,000 dropped calls. On G, at 1,250,000, writes stopped as long, and no call failed either.

## Release 0.4.0

eebcdd8 ran both sizes on K, with 30 million accounts. API nodes, sequencers and generators had 8 cores, storage nodes 6 and log nodes 5. The smaller cluster had the peak's load on a third of those nodes, so the load per core is nearly equal. It is not the full size's layout of 100 nodes.

| | 403 cores: 24 API, 21 storage, 9 log | 1,195 cores: 78, 66, 27 |
|---|---|---|
| Calls a second offered | 572,000 for 45 s | 1,860,000 for 60 s |
| Answered | 571,801, with 77,323 payments | 1,676,781, with 230,619 payments |
| Failed, dropped | 0, 0 | 143,047, 6.5 million |
| Write; its limit; the ratio | 35 / 213; 16.3; 2.1 | 156 / 3,801; 27.6; 5.6 |
| Read; its limit; the ratio | 16 / 152; 8.0; 2.0 | 104 / 4,981; 13.6; 7.7 |
| Bare round trip, API to storage | 4.0 / 27 | 6.8 / 60 |
| Payments per CPU-second, of a limit of 2,650 | 876, on 88 cores | 814, on 283 |

On 403 cores a write takes 8.7 bare round trips and a read 4.1, against targets of 10 and 5.

| Phase: p50 / p99; machines' medians at half, 90% and last | 403 cores | 1,195 cores |
|---|---|---|
| A payment inside the API node | 31 / 100; 30, 37, 52 | 98 / 1,668; 96, 152, 226 |
| A GetItem inside the API node | 9.5 / 50; 9.5, 14, 21 | 74 / 988; 73, 97, 216 |
| Read version | 5.0 / 28; 5.3, 6.5, 11 | 20 / 392; 20, 25, 45 |
| One read message | 5.0 / 27; 5.0, 6.7, 9.8 | 13 / 113; 12, 17, 32 |
| Append | 7.1 / 28; 7.2, 8.9, 13 | 14 / 81; 14, 20, 37 |
| Submit | 6.8 / 29; 7.0, 8.3, 12 | 28 / 586; 28, 34, 53 |
| ... its Raft round | 2.6 / 7.0 | 6.6 / 89 |

| Share of the median machine's cores, on 403 and 1,195 | Computing | Sending: system calls, tunnel and kernel | Withheld by the host | Idle | Disk busy |
|---|---|---|---|---|---|
| API | 19%, 24% | 23%, 25% | 9%, 9% | 49%, 42% | 0 |
| Storage | 19%, 21% | 19%, 23% | 6%, 11% | 56%, 45% | 2%, 3% |
| Log | 12%, 15% | 17%, 19% | 5%, 9% | 66%, 57% | 23%, 18% |

The larger cluster's API figures are from the 55 nodes whose samples were collected. **Why the last were last:** their hosts. The last API node lost 2.6 cores in the smaller run, and 3.3 in the larger.

**The larger run missed its target, and did worse than 584ddac on I.** It answered 1,853,960 calls a second for 30 s, with 13,421 refused or unknown attempts. A few seconds later the rate fell to 597,000 for 5 s, and it oscillated for the remaining 20 s. The trigger is not established:

- The leader's deciding thread was 53 to 63% busy throughout, against 71% on I. Its host withheld 0.7 to 2.8 cores, and the role did not move, although one voter lost under 0.9.
- The slow phases are those that pass the leader: read versions and submissions, with a Raft round of 89 ms at p99. The bare round trip to the leader was 10 / 93 ms.
- Each generator allowed 16,384 calls in flight, twice as many as on I. The backlog then took the API nodes to their limit of connections, and each closed 76 a second. New handshakes may have prolonged the overload.

The report had five violations of `valid-response`, which were [the generator's fault](bugs/benchmark-does-not-retry-request-timeout.md). Balances, payments, indexes and streams were right.

## One machine

24ecdfb and 0.3.0 ran alternately on 32 cores, at 60,000 calls a second over HTTPS, for 15 s each. The host withheld 3 to 7 cores, and no run was inside the gates.

| | Payments per CPU-second | Write | Read |
|---|---|---|---|
| 24ecdfb | 793, 810, 774 | 22 / 197, 23 / 115, 27 / 217 | 7.8 / 168, 7.8 / 86, 10 / 180 |
| 0.3.0 | 759, 810, 791 | 63 / 2,163, 36 / 139, 72 / 393 | 36 / 2,163, 15 / 102, 36 / 336 |

So at this load the CPU cuts have bought shorter waits, and no lower cost.

## What stands in the way

- Machines whose hosts withhold a third of their cores make the tail, and generators among them drop calls.
- At 1,860,000 calls a second, a disturbance of a few seconds left a backlog that had not drained 20 s later. The next step is to repeat that run with a profile of the leader's machine, and with the generators' connections below the API nodes' limit.
- The leader's deciding thread has about 40% to spare at that rate, which one busy host can take away.
- A storage node applies keys on one thread, at 2.4 µs each. So more storage nodes help, and more cores for each do not.
- An API call takes about 100 µs of CPU time. [The cuts so far](api-call-cost.md) gained about 7%.
- The client's tick of 8 ms adds about 4 ms to a read, and twice that to a write. [A shorter one gains nothing](latency-gates.md#the-tick-of-a-large-cluster).
