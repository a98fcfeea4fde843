# Contended items: one queue for the items that are written together

## Problem
Each payment credits a merchant and one of 16 fee accounts, all as adds. Beside 20 edits of a merchant a second, or a `ConditionCheck` in 1% of the payments, 0.3.0 fell to a tenth of its rate, and was still there 40 s after the last edit. Balances in a map, separate totals for debits and credits, or `updated_at` as an index key gave 11 to 16%.

1. One edit put a merchant in a queue.
2. A group submitted no adds, so it aborted every other payment's add on its fee accounts. Those joined queues too.
3. Each sender chose a queue for each call, so dozens of queues wrote the same items, one at a time. In one run 651 transactions committed and 17,154 aborted.
4. A queue released nothing after a conflict, and every group had one.

The limit is the rate without the edits, since no two calls truly conflict.

## Options
Prototypes on 2 API and 3 store nodes on 4 busy cores, 256 clients in a closed loop, payments a second. The controls ran at 6,900 to 10,900.

| Design | Edited | Checked | Nested | Verdict |
|---|---|---|---|---|
| 0.3.0 | 814, 1,013, 925 | 930, 1,069, 909 | 977, 1,112, 904 | |
| One queue for each table | 6,665, 7,771, 6,450 | 7,558, 7,267, 6,695 | 7,046, 8,549, 6,026 | Unrelated items share one node. With 2,048 clients, outside writes made 2.9 evaluations a call |
| Only adds in groups | 12,694, 6,181, 6,920 | 1,388, 1,579 | | Queues that do share items still abort each other |
| Senders decide to share a queue | | | | [They disagree](hot-item-commit-time-add.md#what-failed-a-sharing-score) |
| The sequencer names a reservation's holder | | | | Not built. FoundationDB would need a second mechanism |

## Design
- **The owner assigns items to its queue,** and the oldest queue wins on every node. This is label propagation for connected components. Assignments travel in replies, and to the owner of the item's own queue, where a node without one sends its calls.
- **Only the root item renews an expiry.** Other items inherit it through calls, so a merged queue separates without a decision.
- **A group merges the adds** of every item that has had only adds of one shape. That replaced the release of calls from a queue.
- **After a conflict a queue reserves before it reads.** Ids form a series, so its groups still overlap.

## Each change by itself
In simulated time: the real table layer and store, 3 API nodes, 2.4 ms round trip, no CPU time, 128 clients, single runs. Figures are shares of the rate with only adds, unless stated.

| Change | Before | After |
|---|---|---|
| Assignment and merged adds (edits and checks, 48 clients) | 2.5 evaluations a call, and 2.9 after the last edit | 1.02, and 1.00 |
| A starving call's exclusive items are assigned at once, so that queues merge in a storm | 0.5 to 1.5 s until the full rate | Under 0.25 s |
| Reserving for four groups' time, doubled while conflicts return, in place of 2 s | Checked 75%, nested 63% | 93%, 94% |
| A large group is followed only by one of half its size | Nested 91% | 96% |

On real processes on 4 busy cores:

| Change | Before | After |
|---|---|---|
| Adds are never reserved, and an item is exclusive only after several lost adds (checked, one run) | 430 a second | 3,600, beside a control of 7,500 |
| A group ends at the store's limit of adds (checked, 2,048 clients, one run) | 590 a second | 5,600 |
| The half-size rule (`transfers` at 3,000 a second, calls aborted) | 18%, 24% | 11%, 13% |
| The store client submits a series in order (the same) | 8% | 4%, 6%, mostly in the first second |

## What failed
- **Making an item exclusive at its first lost add.** Two queues then keep each other exclusive, and the collapse returns.
- **Treating an item that is rare in a queue as cold.** Large groups wrote their surplus items exclusively, and reserved them. A merchant that is rare in a fee account's queue is hot outside it. With 2,048 clients this collapsed even a workload of only adds, in one run of three. Commit `db76c35` has it.
- **Ending an assignment with the item's exclusive use.** The groups still in flight aborted the returning adds, which made it exclusive again.
- **Letting a starving queue renew assignments without its root.** When a merged queue separated, its waiting calls lost to the new queues and took their items back, again and again. `TestUnrelatedHotItemsUseSeveralNodes` failed in about 2 of 100 runs, and in 0 of 241 without it.
- **A wrong measurement.** The half-size rule was removed for a loss of a quarter, which a panic in the measuring code had caused.
- The guess that outside writes cause most aborts of a merged queue was wrong. Most were groups that overtook their predecessor on the way to the sequencer.

## Results
On a quiet 32-core machine, with 2 API nodes, 3 store nodes and the generator on 4 cores, 256 clients in a closed loop for 5 s. The builds `499a8fe` and `db76c35` ran alternately. Each cell has three runs' shares of the control in the same run, which had 6,200 to 10,100 payments a second. The generator was a separate program with the same payments as the workloads of `lamina bench`, and checked every balance.

| Workload | Before | After |
|---|---|---|
| `fee-shards-edited` | 13, 11, 10% | 95, 96, 100% |
| `fee-shards-checked` | 13, 13, 15% | 81, 92, 83% |
| `fee-shards-nested` | 16, 12, 15% | 80, 90, 80% |
| `wallets-totals` | 19, 16, 20% | 67, 63, 66% |
| `wallets-indexed` | 21, 17, 17% | 61, 72, 64% |
| `wallets`, nested | 25, 17, 20% | 74, 84, 75% |
| `wallets`, edited | 15, 17, 17% | 65, 69, 73% |

`peak` at 25,000 calls a second on 8 cores made 787 to 852 payments per CPU-second before, and 839 to 855 after, in six runs each.

That build still lost most of its rate in some runs under overload, for the second reason under "What failed". After the fix, single runs on 4 busy cores gave 11,700 checked payments a second with 2,048 clients, beside a control of 10,900, and held 5,000 offered a second in every second during and after 3 s of edits.

Commit `90e4e7a` has that fix. It ran in the same way, alternately with 0.3.0, whose checked payments made 12, 12 and 11% of their control. The host withheld 1.3 cores in the first run.

| Workload | Payments a second | Share of the control |
|---|---|---|
| `fee-shards` (control) | 7,395, 9,670, 11,385 | |
| `fee-shards-edited` | 8,064, 10,418, 11,565 | 109, 108, 102% |
| `fee-shards-checked` | 8,631, 9,427, 10,089 | 117, 97, 89% |
| `fee-shards-nested` | 9,098, 7,643, 11,174 | 123, 79, 98% |
| `wallets` (control) | 9,626, 9,462, 14,326 | |
| `wallets-totals` | 6,203, 6,446, 9,974 | 64, 68, 70% |
| `wallets-indexed` | 6,767, 6,366, 9,139 | 70, 67, 64% |

`fee-shards` ran first on a new cluster, which may explain the shares above 100%.

The same runs sent `lamina bench --workload transfers` for 8 s over HTTPS, to 3 API and 6 store nodes on all 32 cores. No answer was wrong.

| Offered a second | Build | Committed a second | Write p50 / p99, ms |
|---|---|---|---|
| 10,000 | 0.3.0 | 9,719, 908, 7,245 | Over 2,000 |
| 10,000 | `90e4e7a` | 9,864, 9,915, 9,878 | 57 / 156, 12 / 41, 20 / 53 |
| 25,000 | `90e4e7a` | 10,008, 16,635, 19,091 | Over 2,000; 246 to 394 calls failed |

At 25,000 the servers used only 6.5 to 7.8 cores, so the limit is probably the one queue. It has not been profiled.

## What stands in the way
- A forwarded call is parsed twice, and its group runs outside the event loop. That is the rest of the gap on saturated cores.
- One goroutine read and evaluated a queue's groups in turn, and groups had memory limits of their own. [Both have since changed](queue-pipeline.md).
- A transaction that adds to many hot items in another shape aborts their adds for two round trips. Two payouts of 100 merchants a second left 57 to 67% of the rate (single runs on busy cores). [Conflicts by attribute path](attribute-conflicts.md) have since removed that.
