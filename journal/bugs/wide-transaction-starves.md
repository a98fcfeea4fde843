# A transaction on wide items and a hot item never committed

**Found by** a model reviewing the [bound on wide writes](wide-item-write-memory.md), which caused it. No release has it.

**Symptom.** A transaction on 99 items of 16,000 top-level attributes and one small item that other clients wrote got `ServiceUnavailable` after 5 s, in 6 of 6 attempts.

**Cause.** A call with over 1.5 million attributes had to leave its queue, to run under its admission ticket. Outside the queue it had no reservation, and lost to every write of the small item. FoundationDB has no reservations at all.

**Fix.** The call stays in its group. To keep the memory bound, a node runs one attempt with over 3 million attributes at a time, in a group or not.

**Tests.** `TestCallOnManyWideItemsCommitsBesideAHotItem`, with and without reservations, and `TestOversizedGroupAndOversizedDirectCallDoNotOverlap`.

**Cost.** The other writes of the hot item wait for that group. Bulk calls can run beside it.

**Limit.** A call can need several attempts, and all must fit in its deadline. With 45,000 attributes in each of 99 items and two threads on a loaded machine, 4 of 4 calls timed out beside one writer of the small item, as they did before the bound. That is the limit on a call's time, and nine times the data that DynamoDB allows a transaction. In simulation, a transaction whose attempt takes 4.5 s commits at its second call.
