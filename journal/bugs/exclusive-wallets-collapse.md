# Payments among thousands of exclusive wallets collapse (partly fixed)

[A later fix](overloaded-queue-collapses.md) ends the collapse on one machine, and says what remains. This file describes the code before it.

**Found** at `eebcdd8c` on separate machines: 24 API nodes of 8 cores and 21 storage nodes, where a plain write took about 30 ms. Four generators ran `lamina bench --workload wallets-indexed --accounts 100000 --warmup 8s --max-in-flight 2048 --schedule 40000:10s,90000:10s` once. That has 3,333 wallets, and no update of one is an add. The benchmark found no violation.

| Payments offered a second | Committed | Write p50, p99, p99.9 | Failed calls |
|---|---|---|---|
| 5,400 | 5,250 | 55 ms, 1.5 s, 14 s | 2 |
| 12,100 | 1,525 | 2.0 s, 13.6 s, 17.6 s | 37,136, and 426,970 dropped |

[An earlier fix](queue-with-a-backlog-keeps-aborting.md) addressed the same symptom, but was checked only in simulated time with 3 API nodes.

## Established

These are from the metrics of 23 of the 24 API nodes. Rates are their sums, for each second.

| | 5,400 offered | 12,100 offered |
|---|---|---|
| Calls in groups, and the busiest node's share | 5,757, 99% | 10,360, 36% |
| Groups | 117 | 1,655 |
| Conflicts | 463 | 1,673 |
| Reservation requests | 184 | 2,845 |
| Redirects | 848 | 10,700 |
| Forwards | 5,917 | 29,990 |
| Throttled calls | 0 | 18,720 |

- At 5,400 one node ran nearly all calls, in groups of 140 calls and 78 ms. Its backlog reached 1,019 calls. The p99.9 of 14 s is from calls that ended in the next step.
- Within 3 s of the step to 12,100 its queue was full, at 4,096 calls of three actions.
- The queue then split. Four other nodes had about 4,100 queued calls in some sample, two of them at once. Seven times as many calls entered groups as committed. Retries kept one queue full for over 5 s after the schedule had ended.
- No API node used over 2.8 of its 8 cores in any 3 s, so their CPU was not the limit.

The simulation has an open loop of exclusive updates of two Zipf wallets and a put, with no client retries and no CPU time. More API nodes make it worse, but three can fail too:

| Plain write | Load, calls a second | Failed calls with 3 API nodes | With many |
|---|---|---|---|
| 44 ms | 12,000 for 3 s | 173; 2,768 | 24 nodes: 1,890; 2,115 |
| 76 ms | 3,000 for 2 s, then 12,000 for 5 s | 0; 0 | 24 nodes: 4,935; 7,570 |
| 108 ms | 3,000 for 4 s | 0; 0 | 24 nodes: 2,176; 3,679 |
| 212 ms | 2,000 for 5 s | 0; 0 | 24 nodes: 2,538; 6,040 |
| 332 ms | 1,400 for 5 s, ten runs | 0 to 3,240, median 264 | 48 nodes: 3,234 to 5,820 |

In the first two rows the rate recovered under load, unlike on the machines. The lasting collapse needed a cold start and slower writes. So the simulation shows competing queues, but not the machines' trigger.

## Suspected

- A node learns assignments only from its own replies and from the items whose queues it owns. With more nodes, more calls start outside the queue, and abort its groups or form competing queues.
- A call renews assignments only when it nears the head of its queue, and they last 0.5 to 2 s. Behind a backlog they may expire, so that the queue splits when it is full. Queues that abort each other then renew too little to merge, and clients' retries keep them full. Expiry is not the whole cause: a hold duration of 4 s left 0 and 2,581 failed calls in the second row, and 1,709 to 3,752 in four runs of the test below.

**Ideas for a fix,** none tried. Renew assignments when a call arrives or is throttled, and return them with the refusal. Send a busy queue's assignments to all API nodes. Bound a queue by its waiting time, below the hold duration, so that an overload is refused while one owner keeps its rate.

## FoundationDB

[Two of 18 runs](../checks-of-0.4.0.md#foundationdb), of `ledger` and `wallets-totals` with 3 API nodes on a busy machine, fell from 820 to about 220 payments a second. That store has no reservations, and a common cause is not established. No test reproduces it.

## Other contended workloads

On the same machines and commit, `transfers` committed 14,803 a second with a write p50 of 37 ms and p99 of 98, and 24,651 with 135 and 369. No call failed.

At `b548d7ec`, with 3 API nodes on busy hosts and 12,100 payments offered a second:

| Workload | Committed a second |
|---|---|
| `hot-account` | 11,828 |
| `ledger` | 8,720, with 5,655 failed calls |
| `fee-shards` | 11,831 |
| `fee-shards-edited` | 11,883 |
| `fee-shards-checked` | 12,004 |
| `wallets` | 12,120 |
| `wallets-indexed` | 1,528 |

## Test

`TestExclusiveWalletPaymentsCommitOnManyAPINodes` in `internal/table` is expected to fail. It sends the last row's load for 4 s to 48 API nodes. In 30 runs, ten of them on 2 cores and ten with the race detector, 3,559 to 4,847 of its 5,600 calls failed or took over 2 s, and 236 to 4,465 failed. The bug counts as fixed when there is no such call. A run costs 10 to 15 CPU-seconds, or 60 to 70 with the race detector.
