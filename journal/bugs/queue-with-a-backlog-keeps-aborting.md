# A queue with a backlog kept aborting (partly fixed)

**Found** on separate machines, at `b548d7ec`, where a plain write took about 40 ms. With 3,333 wallets, `wallets-indexed` committed 770 and 1,528 payments a second, beside 5,384 and 12,120 for `wallets`. 39,000 calls failed. No answer was wrong. On one machine a group is too short for this, and the earlier simulated loads had 100 accounts and 128 clients.

**Cause.** A large group has hundreds of rarely written wallets, and some outside call writes one of them before it commits. So it depends on its reservations, and lost them in three ways.

| Cause | Fix |
|---|---|
| A call that met a reservation on a rare wallet formed its own queue, starved, and took the key | A queue that reserves assigns those items to itself, weakly: any busy item's queue wins over that (`f941cbe5`) |
| Members reserved on arrival, and the next commit ended all reservations, also of the members that had not fitted in it. One abort then counted for every group in flight, so all starved, and ran one group at a time | A queue reserves for its next few groups, a commit ends only its own members' reservations, and a group that followed a failed one does not count the abort (`1608cc87`) |
| After four blocked requests a member was starving, ran without its key, and aborted its group | Sixteen (`d7cb957f`). The slowest call among overlapping queues did not change: 281 and 286 ms in 80 runs each |

**Each change by itself.** The [simulation](../attribute-conflicts.md#simulated-time) with an open loop that starts at its full rate. Each call updates two Zipf wallets exclusively and puts an item. A cell has the failed calls of each run, of 6 s, or 4 s in the last column. The worst runs committed a third of the offered rate throughout.

| Wallets, calls a second, round trip | Before | Weak assignments | And kept reservations | And sixteen requests |
|---|---|---|---|---|
| 3,333; 5,400; 10 ms | 3,727 | 0, 0 | 0 | 0, 0 |
| 3,333; 5,400; 18 ms | Not run | 18,474; 19,520 | 0; 2,984 | 0, 0 |
| 3,333; 12,000; 10 ms | Not run | 20,272 | 1,507 | 0, 0 |
| 30,000; 12,000; 10 ms | Not run | 43,305 | 10,903 | 0, 0 |

Eight requests left 4,088 and 5,678 in the third row. Twelve hot merchants with exclusive payers in common still use all three nodes, at the same rate. With only 10,000 payers they forward half again as many calls.

**What remains.** From a cold start at full rate, the queues take up to a second to merge. These runs had 3 API nodes. With 24, on separate machines, the workload [still collapses](exclusive-wallets-collapse.md).

**Tests.** `TestBacklogOfSeveralGroupsKeepsItsReservations` in `internal/table`. [A later fix](overloaded-queue-collapses.md) removed the weak assignments and the sixteen requests.
