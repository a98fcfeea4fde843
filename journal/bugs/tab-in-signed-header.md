# A tab in a signed header failed the signature

Found by a model testing the store.

**Symptom.** boto3 got `InvalidSignatureException` for an `Idempotency-Key` with a tab. The streams guide also advised a gzip header that breaks boto3 and the JavaScript SDK.

**Cause.** Those two SDKs sign a tab as a space. The node, like the Go SDK, kept it.

**Fix.** After a mismatch, a request with a tab in a signed header is verified again in the other form. The guide limits its advice to the Go SDK.

**Test.** `TestVerify` in `internal/api/auth`.

**Cost.** The body of such a request is hashed twice.
