# Another key's token blocks a payment

**Found by** a model testing the manual's caveats. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** An access key with no right on the payment tables blocks a payment by using the same token on its own table.

**Cause:** the digest of an explicit token has neither tables nor an access key (internal/table/token/token.go).

**Test:** [`caveats/token_of_other_key_blocks_payment.py`](../../test/known-issues/caveats/token_of_other_key_blocks_payment.py) is expected to fail.
