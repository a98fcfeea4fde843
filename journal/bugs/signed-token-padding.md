# Unicode white space gave a captured write a new token

Found by a model testing the clients.

**Symptom.** A signed debit was sent again with U+00A0 or U+2003 appended to its `Idempotency-Key` or invocation id. The signature held, and each copy applied.

**Cause.** A signature covers a header without its leading and trailing Unicode white space, but the token was the whole value.

**Fix.** A node with credentials refuses such a value in either header. Trimming the token instead would have changed recorded tokens, and merged different ones.

**Test.** `TestSignedTokenCannotBePaddedWithUnicodeSpace` in `internal/api/auth`.

**Cost.** A client whose keys start or end with such a character gets `IncompleteSignatureException`. A key with an inner space, and boto3's unsigned invocation id, can still be varied; only TLS prevents a capture.
