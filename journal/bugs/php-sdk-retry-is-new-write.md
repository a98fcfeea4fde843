# The PHP SDK's automatic retry was a new write

**Found** by a model testing the clients. After a lost reply, the SDK's retry of a debit under optimistic locking reported a failed condition, so the application's loop charged again. A retried PutItem overwrote another client's.

**Cause.** Up to version 3.391, that SDK spells its headers `aws-sdk-invocation-id` and `aws-sdk-retry`. The server read only the `amz-` names, and gave each attempt a random token.

**Fix.** The server reads both. The `amz-` id has precedence, so an unsigned header cannot replace a signed one.

**Cost.** Two more header names on the fast path.

**Test.** `TestHeadersOfTheSDKForPHPNameTheCall` in `internal/api`.
