# An item that calls only check moved them all to one API node

**Found by** a model testing [the queues of contended items](../contended-items.md) with mixes that they were not tuned to.

**Effect.** Payments often have a `ConditionCheck` of one shared item, such as a currency's settings. Two events moved all of them to one queue, and so limited a cluster of any size to one node's rate, for as long as the load lasted:

- A few of those payments also wrote a hot item. This was not in any release.
- The shared item was edited once. 0.3.0 had this too.

**Cause.** A check counted like a write. The hot item's queue assigned the checked item to itself. After an edit, the aborted calls met each other in the item's own queue, which renewed its score.

**Fix.** Only writes make an item busy: those of the queue, and outside ones that abort its checks. A checked item that is not busy is not assigned, is reserved only for a starving call, and loses its score like an item that takes adds.

**Numbers.** In simulated time with 3 API nodes, the busiest node committed 100% of the calls in both cases, and now commits 42% and 34%. The cost: a transaction that keeps checking 100 items with frequent adds takes longer to merge their queues. From 0.5 to 1.5 s after its start, four runs made 2,400 to 3,800 adds, against 3,000 to 3,700 before. Both make 4,300 a second after 2.5 s.

**Tests.** `checked_item_test.go` in `internal/table`.
