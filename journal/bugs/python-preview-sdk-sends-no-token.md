# The manual did not say that a preview SDK sends no token

**Found** by a model testing the clients. After a proxy's 504, the automatic retry of `aws-sdk-dynamodb` 0.12.0 for Python was a new write: it reported a charged payment as cancelled, and overwrote another client's item.

**Cause.** That SDK sends no `amz-sdk-invocation-id` or `amz-sdk-request`, and generates no `ClientRequestToken`. Its two attempts are indistinguishable from two calls, so no server can deduplicate them. The manual said that all current SDKs send a token.

**Fix.** The manual lists it among the clients that send none. The default rule for those already refuses a write that would charge twice.
