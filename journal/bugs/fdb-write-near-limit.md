# On FoundationDB, a write near 10 MB was an internal error

**Found by** a model testing the store.

**Symptom.** With five global indexes, a BatchWriteItem that changed the 1,000-byte index keys of 25 items of 390 kB got `InternalServerError` on every retry. So did a transaction of 90 small items with the longest keys.

**Cause.** A write's size counted the key of a cleared index entry once. FoundationDB counts it as a range, so twice, and refused a commit that the estimate had accepted.

**Fix.** That key counts twice unless the store has the capability `PointClears`, which the built-in store has. On FoundationDB 7.3.69 the batch now succeeds, and the transaction gets the `ValidationException` of the 10 MB limit. The other terms, conflict ranges included, cover the size that the client library's source computes, and a request that is full of each kind commits there.

**Tests.** `TestWriteSizeCountsClearsAsTheStoreDoes` in `internal/table`, and `LargestRequestOfEachKind` in the store contract's suite.

**Cost.** None on the built-in store, whose limit is unchanged.
