# One table's read limit throttled a whole BatchGetItem

Found by a model reading the code.

**Symptom.** A batch on two tables got `ThrottlingException` while one of them was above its `MaxReadRequestUnits`, so the other could not be read either.

**Cause.** The first refused table failed the call.

**Fix.** The keys of refused tables are returned as unprocessed. The call fails only if every table is refused.

**Test.** `TestBatchGetLeavesOnlyAThrottledTableUnprocessed` in `internal/api/protocol`.

**Cost.** None. A PartiQL batch of reads is still throttled as a whole.
