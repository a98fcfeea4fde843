# A token can name a later table with its table's id

Found by a model reading the code, and shown only with a unit test. It is open.

**Symptom.** `lamina accept-outdated` can set the id counter back to before a table's creation. If that table has no rows and no recovery setting left, the next table gets its id. Until the tokens of the lost table expire, `LookupToken` reports them as `COMMITTED` in the new table, and so to a key that may read only that one. If the new table has the same name, the code replays a retry instead of giving `TableReplacedException`. No write applies twice.

**Cause.** A token's record names its tables by id. The [check for used ids](bug-reused-table-ids.md) cannot find those records, whose keys are digests.

**Why it is open.** No fix was built. Two were considered:

- Comparing the write's time with the table's `CreatedAt` would refuse ordinary retries after the clock steps back.
- Comparing versions needs a new field in the descriptor. It would refuse ordinary retries wherever versions go back, as they can [after `fdbrestore`](bug-fdb-restore-consumer-misses-records.md).

**Test.** `TestTokenOfALostTableNamesNoLaterTable` is expected to fail.
