# An unsafe transaction with no token got a cancellation

**Found by** a model testing the store, before 0.3.0 was released.

**Symptom.** A transaction with no token and `SET held = balance, balance = :zero` got `TransactionCanceledException`, which clients read as a decline. The manual promises a `ValidationException`, and an unsafe `ADD` got one.

**Cause.** The [check on the write's own result](tokenless-write-repeats.md) reported a failure of one action.

**Fix.** It refuses the whole write.

**Test.** `TestUnsafeTransactionWithoutATokenIsAValidationError`.
