# An unsigned Idempotency-Key made a captured write apply again

Found by a model testing the store.

**Symptom.** A signed debit was sent three more times, each with another `Idempotency-Key` added. Each copy applied.

**Cause.** The header replaced the signed invocation id as the token, whether or not it was signed.

**Fix.** A node with credentials refuses the header unless it is signed. The recipes for Go, Python, JavaScript and Java set it before signing. A signature treats a run of spaces as one, so a key that contains a space can still be varied; only TLS prevents a capture.

**Test.** `TestVerify` in `internal/api/auth`. `test/sdk` checks that Python, JavaScript and Java sign the header.

**Cost.** A proxy or hook that adds the header after signing gets `IncompleteSignatureException`.
