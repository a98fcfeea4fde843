# BatchExecuteStatement debited twice under one key

**Found by** a model testing the store.

**Symptom.** `[b, c]` and then `[a, b, c]` under one `Idempotency-Key` debited twice, instead of giving a mismatch. A separate write under the key `order-7#1` got OK and was not applied.

**Cause.** Statement n had the token `K#n`. Nothing tied it to the whole batch, and any call could name it.

**Fix.** The first statement runs alone under `K`, with the whole batch's fingerprint. The others have digests that no call can name. See [a batch's token](../error-exit.md#a-batchs-token), and the [two faults of the first fix](../audit-0.3.0.md#tokens-backup-and-bulk-loads).

**Tests.** `TestAnotherBatchUnderOneTokenAppliesNothing`, `TestStatementOfABatchSharesNoTokenWithAnotherCall`, `TestBatchThatStartsWithAnOversizedItemClaimsItsToken`.

**Cost.** One more commit's latency for a batch with `Idempotency-Key`.
