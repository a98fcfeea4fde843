# A token can name a later table with its table's id

Found by a model reading the code, and shown only with tests.

**Symptom.** `lamina accept-outdated` could set the id counter back to before a table's creation, and `lamina discard-ranges` could delete it. If that table had no rows and no recovery setting left, the next table got its id. Until the tokens of the lost table expired, `LookupToken` reported them as `COMMITTED` in the new table, and so to a key that may read only that one. If the new table had the same name, the code replayed a retry instead of giving `TableReplacedException`. No write applies twice.

**Cause.** A token's record names its tables by id. The [check for used ids](reused-table-ids.md) cannot find those records, whose keys are digests.

**Fix.** The first allocation of an [incarnation](../incarnation.md) advances the counter by one to two million ids. It reads no token.

**Cost.** After that, a new table's id takes three to five bytes of each key instead of one or two.

**The fix of 0.3.0** advanced the counter in a second commit of the command. An id could still be reused by a table that was created between the two, or after a command that was interrupted. Two other designs were rejected:

- Comparing the write's time with the table's `CreatedAt` would refuse ordinary retries after the clock steps back.
- Comparing versions needs a new field in the descriptor. It would refuse ordinary retries wherever versions go back, as they can [after `fdbrestore`](fdb-restore-consumer-misses-records.md).

**Tests.** `TestLostIDIsNotAllocatedAfterRangesAreAcceptedOrDiscarded`. `TestTokenOfALostTableNamesNoLaterTable`, `TestOnlyTheFirstAllocationOfAnIncarnationSkipsIDs`.
