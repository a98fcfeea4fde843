# Many ranges, and which commits to shed

## 55,000 ranges

Twenty empty tables with 20 indexes and a high capacity asked for 55,000 ranges. The leader lost elections, and the payments' p99 was 2 s. Each split shifted the whole range list, on the goroutine that orders commits.

| One table's 2,700 splits (`BenchmarkApply2700Splits`, one run) | One at a time | In one pass (af20c3e) |
|---|---|---|
| On 2,700 ranges | 8.3 ms | 0.9 ms |
| On 55,000 ranges | 320 ms | 4.4 ms |

That leaves a dozen costs that are linear in the ranges: the copy of the list, snapshots, reports, plans, and each node's set of keys. A persistent tree and binary reports would fix two of them. Bounding the count fixes all, and no cluster gains from more than about 200 ranges a node, so that was chosen (630074b):

- A request gets half of the unused budget, and at least one range for each node. A fixed budget would let empty tables use it up before a busy one asks.
- The range size grows with the data. 4 TB on 40 nodes are about 2,700 ranges instead of 9,000.
- Reports stay JSON. One with 400 ranges has 84 kB and takes 1.3 ms to decode, every 2 s and off the ordering goroutine: 2.6% of a core for 40 nodes.

On 3 store nodes and an API node with 4 cores each, at 300 payments a second, `lamina bench --bulk wide-tables` left the cluster with 366 ranges and caused no election. Write p99 was 32 and 34 ms in the two steps before, and 28 ms beside it (one run).

## Refusals after a restart

Just after all nodes restarted, an idle cluster refused about half of its writes. Every replica reported the lag of its replay, the admitted share fell by 30% a round, and it took 3 s to recover. Refusing commits helps only if they are the cause. So the lag of a recovering replica now counts only if it applies versions and still does not gain. A fixed grace period would have hidden a real overload after a restart.

## Bulk commits first

The same share of payments was refused as of 4 MB transactions. Placement does not know the mix of sizes, so the order is in time: bulk commits stop with the background ones, and the others follow two rounds later if the pressure stays. Size is counted for each call, or the group commit of a hot item would be bulk.

A share of the offered bytes on each API node was rejected: a node with only payments would shed them for another node's bulk load.
