# A delayed write with no date applied twice

**Found by** a model testing the store.

**Symptom.** A node without credentials accepted a hand-written write with a token and no `X-Amz-Date`. An attempt that waited until the token's record had expired was applied again.

**Cause.** Only its date bounds a request's age.

**Fix.** `Token.Admit` refuses a client's write that has a token and no date, with a `ValidationException` that names the header. Reads, and writes with no token, still need none. Every SDK sends the date, and a node with credentials always required it.

**Test.** `TestWriteWithATokenNeedsADate`.

**Cost.** A hand-written client of a node without credentials must add the header.
