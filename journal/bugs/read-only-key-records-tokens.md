# A read-only key could claim a token, and fill the disks

**Found by** a model testing the store.

**Symptom.** A key with only the read right sent two ConditionChecks under a payment's token. `lamina lookup` then said COMMITTED, and the payment got a mismatch. With failing checks that return their items, 250 calls stored 1.1 GiB.

**Cause.** A transaction of only checks needs the read right, but recorded its token and result as any write does.

**Fix.** If the key may write none of the transaction's tables, its token is ignored and nothing is recorded. Such a call changes no item, so a retry can run again.

**Test.** `TestReadOnlyKeyStoresNothing`.

**Cost.** Its retry may get a newer answer than its first attempt.
