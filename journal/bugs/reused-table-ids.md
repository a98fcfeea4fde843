# A new table held another table's items

Found by a model testing the store.

**Symptom.** After `lamina discard-ranges` took the catalog's range, a Scan of a new table returned 203 items of an earlier one. `lamina accept-outdated` had the same effect.

**Cause.** The id counter was lost or went back with its range, while the rows under its ids stayed in other ranges.

**Fix.** Each allocation first checks that no row exists under the next 32 ids. Otherwise the counter continues at a random high id that passes the same check. The rows of the lost tables stay on disk, unreachable.

**Test.** `TestNoIDWithRowsIsAllocatedAfterTheCounterIsLost`.

**Cost.** A schema change that allocates ids makes one more call, of about 400 empty range reads, and needs their ranges to be available.
