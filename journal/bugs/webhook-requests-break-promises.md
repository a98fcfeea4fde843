# A webhook gets requests that the manual excludes

**Found by** a model testing the feed. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** A webhook feed that has been taken over keeps posting up to 64 requests beside its successor.

**Cause:** internal/follower/webhook/sink.go saves, and so checks the owner, only when all planned requests (up to 64, sink.go) have been sent, or after a failed one. Nothing else stops the first instance, and the second does not wait for it.

**Test:** [`feed/webhook_replaced_instance_keeps_posting.py`](../../test/known-issues/feed/webhook_replaced_instance_keeps_posting.py) is expected to fail.

**Symptom:** A webhook feed that takes over with another --signing-region repeats an Idempotency-Key with a different body.

**Cause:** internal/api/protocol/transactions.go puts the signature's region in each record, but the key (internal/follower/webhook/sink.go) and the saved progress hold only cursors.

**Test:** [`clients/webhook_body_depends_on_signing_region.py`](../../test/known-issues/clients/webhook_body_depends_on_signing_region.py) is expected to fail.

**Symptom:** A webhook feed ignores a Retry-After that is an HTTP date, and shortens one above 60 s.

**Cause:** internal/follower/webhook/request.go parses only seconds, though RFC 9110 also allows a date, limits them to maxRetryAfter, which the manual does not mention.

**Test:** [`feed/webhook_retry_after_ignored.py`](../../test/known-issues/feed/webhook_retry_after_ignored.py) is expected to fail.
