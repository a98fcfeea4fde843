# Transactions on hot items of many tables were six times slower

**Found by** a model reviewing [an unreleased fix](shared-queue-couples-tables.md).

**Symptom.** Transactions on 4 of 48 hot items in 12 tables fell from 10,800 calls a second to 1,800.

**Cause.** A call joined the shared queue of its lowest table id, so up to 12 queues wrote the same items. Their groups aborted each other and committed one at a time.

**Fix.** Each API node tracks which tables its calls of the last one to two seconds have connected, by having hot items in several. Connected tables use one queue. The load then ran at 8,163 calls a second, and at 9,439 in one table. Transfers beside another table's batch job kept a p99 of 50 ms (one run each, on a busy machine).

**Tests.** `TestCallsThatConnectTablesShareOneQueue` and `TestTablesShareAQueueOnlyWhileCallsConnectThem`.

**Cost.** One call with hot items in two tables makes their calls share a queue for up to two seconds.

Shared queues and their tests were replaced in 0.4.0 by [the assignment of items to queues](../contended-items.md), which `TestUnrelatedHotItemsUseSeveralNodes` and `TestQueuesThatShareItemsBecomeOne` cover.
