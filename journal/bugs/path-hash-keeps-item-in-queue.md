# Some schemas never left a queue

**Cause.** A group noted its calls' uses of each path in one of 64 bits. If a counter and a constant shared a bit, each add seemed to conflict with the next. An item that had once entered a queue then stayed exclusive. That held for attributes 64 indexes apart, and for about one in 64 pairs with a map's entry. No answer was wrong.

**Fix.** A group keeps the uses in a map, by a 64-bit hash of the item and the path.

In the [simulation](../attribute-conflicts.md#simulated-time) at 10 ms, with adds on random entries of a map of 60, runs of 10 s: 1,486 and 1,560 calls a second before, and 2,606, 2,598 and 2,606 after. Both have the fix for [dropped fields](add-state-drops-newest-field.md).

**Test:** `TestQueueOfAWideItemEndsAfterItsLastPut`.
