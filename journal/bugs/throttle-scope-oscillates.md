# The throttle oscillated between its two scopes

Found in the placement model, with nodes of unequal capacity under a load that all of them lack the capacity for. Never released.

**Cause.** Throttling all commits holds the worst range at its setpoint, where only the slowest nodes lag. That chose the [narrower scope](../slow-nodes.md#the-scope-of-throttling), which released the first throttle and began its own 1.8 s without refusals. Each throttle also kept its own history, which the other's rounds reset. If the scope changed in every round, neither ever acted.

**Fix.** Both throttles share one history of the pressure, and that of all commits keeps the scope until it has ended.

| 24 cases: 9 to 42 nodes, 1.5 and 3 times the capacity, which differs by up to 50% | Worst lag of a range's best replica |
|---|---|
| Before there were scopes (1e59245) | 0 to 180 ms |
| With the bug | 180 ms for equal nodes, otherwise 330 to 4,410 |
| Fixed | 160 to 180 ms |

The narrower throttle also refused commits that the earlier code had admitted:

- It took 2.8 s to end after the lag had, where the throttle of all commits stops refusing within 0.6 s. It now does too.
- With six storage nodes or fewer, two replicas that lagged 300 ms caused refusals after 1.8 s instead of 6. Such clusters now throttle all commits, as before.

**Tests:** `internal/store/placement/lagging_ranges_test.go`.
