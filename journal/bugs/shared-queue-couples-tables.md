# A batch job delayed another table's payments

**Found by** a model testing tables.

**Symptom.** Transfers among three hot accounts went from a p99 of 31 ms to 2.7 s beside a job whose transactions conflict on large items of another table.

**Cause.** Every call with two comparably contended items went to one queue for all tables.

**Fix.** Each table has such a queue, and a call joins that of the lowest table id among its hot items. One node still owns them all. On FoundationDB a starving group cannot name its competitor's queue, so it names its own tables, and that node pauses each shared queue that uses one. The same load had a p99 of 72 ms (one run each, on a busy machine).

**Tests.** `TestSharedQueueOfOneTableDoesNotWaitForAnother`, `TestSharedQueuesOfSeveralTablesDoNotStarveEachOther`, `TestPauseReachesEachOtherSharedQueueThatUsesTheTable`.

**Cost.** Calls that shared a hot item but started with different tables were in two queues, until [a later fix](shared-queues-conflict-across-tables.md). Calls with several hot items of one table still share a queue, whatever they cost.

Shared queues and their tests were replaced in 0.4.0 by [the assignment of items to queues](../contended-items.md), which `TestUnrelatedHotItemsUseSeveralNodes` and `TestQueuesThatShareItemsBecomeOne` cover.
