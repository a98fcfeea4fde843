# With the Go recipe, a transaction under a new key could be a replay

Found by a model testing the store.

**Symptom.** One `TransactWriteItemsInput` was sent under `refund-17` and then under `refund-18`. Both calls succeeded, and only the first applied. A declined debit was declined again under a new key. It needed no fault.

**Cause.** The Go SDK stores the `ClientRequestToken` that it generates in the caller's input. The second call repeated that token, and a call that repeats either of its tokens is a replay.

**Fix.** The recipe turns the SDK's token provider off for its call, so the key is the only token. The server is unchanged: letting a new key override a repeated `ClientRequestToken` could apply a retry twice.

**Test.** `TestGoIdempotencyKeyOnAReusedTransaction` in `test/sdk`.

**Cost.** Users must copy the new recipe. An input that was first sent without the recipe keeps its token, as on DynamoDB.
