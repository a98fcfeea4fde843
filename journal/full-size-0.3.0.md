# Two overloads of new tables at full size

[Performance](../docs/performance.md#many-machines) has the cluster and the runs that held. Two later runs over HTTPS created their tables, loaded 10 million accounts and offered 550,000 calls a second at once. Both were overloaded before their first fault.

| Build | What happened | Cause | Change |
|---|---|---|---|
| aca1715 | It did not recover, and was stopped with no final check | Adds that lost a few conflicts in the overload put their hot items into group commit, and the items never left it | An add loses twelve times before it needs a group |
| With that change | No group formed. 71,577 calls failed in about 45 s. It then recovered, and no call failed through a zone's loss and return. The final check passed | 8.8 million of the accounts were on three storage nodes. The table's ranges had filled before they were spread, probably because the [catch-up budget](catch-up.md) was at 2% | Spreading gets 25% while every replica is current |

The second change was tried only on one machine with 15 store nodes, once: a table's 45 ranges settled in 3 s, and without it one still moved after 8 s.

A last run of `hot-account`, with a consumer that reads a shard in segments, also stalled just after creating its tables. It made 59,130 payments a second, and the consumer was 16 s behind.

These failures used the time that was planned for an absence of five minutes and a rolling restart. Neither has run at full size.
