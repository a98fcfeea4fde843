# A retry through another region got ValidationException

**Found** by a model testing the write path. A payment that named its table by ARN committed. Its retry, signed for another region, got `Invalid AWS region`, which invites a second payment under a new token.

**Cause.** As on DynamoDB, an ARN must name the region of the signature, and that was checked before the token. But every region has the same tables.

**Fix.** A write may name another region if the SDK marks it as a retry, or if its explicit token has a record. A first attempt is still refused, as on DynamoDB.

**Cost.** One token lookup for a write that was refused before.

**Limit.** An application's own retry is still refused while its first attempt has no record. That error is not a recorded one, so the outcome [stays unknown](../../docs/guide/idempotency.md#retryable-errors).

**Test.** `TestRetryInAnotherRegionMayRepeatItsARNs` in `internal/api/protocol`.
