# Splitting a signed token at a comma gave a captured write a new token

Found by a model reading [an earlier fix](signed-token-padding.md).

**Symptom.** A signed debit of 25 had a token with two commas. Two copies sent that token as two and as three headers. The signature held, and the balance fell by 75.

**Cause.** A signature covers a repeated header's values joined by commas, but the token was the first value.

**Fix.** A node with credentials refuses a repeated `Idempotency-Key` or signed invocation id. Joining the values instead would give a new token to each retry of a client that appends the header.

**Test.** `TestSignedTokenCannotBeSplitAtAComma` in `internal/api/auth`.

**Cost.** A client that sends either header twice gets `IncompleteSignatureException`, which names it.
