# Unicode white space inside a signed header failed the signature

Found by a model testing the clients.

**Symptom.** boto3 got `InvalidSignatureException` for an `Idempotency-Key` with an inner U+00A0, U+202F or U+3000.

**Cause.** boto3 signs each run of Unicode white space as one space. The node's [second form](tab-in-signed-header.md) of a header replaced only tabs.

**Fix.** That form replaces all white space. It is tried only after a mismatch, so a [padded token](signed-token-padding.md) is still refused.

**Test.** `TestInnerUnicodeSpaceMayBeSignedAsASpace` in `internal/api/auth`.

**Cost.** Like a key with an inner space, such a key can be varied in a captured request.
