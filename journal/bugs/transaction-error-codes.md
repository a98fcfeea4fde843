# Three transaction errors were not cancellations

**Found by** a model testing the store.

**Symptom.** ExecuteTransaction on a missing table got `ResourceNotFoundException`. One that changed a key attribute, and any transaction with an oversized key, got `ValidationException`. DynamoDB cancels all three, so an application took another error branch.

**Cause.** Only a key of the wrong type became a cancellation reason.

**Fix.** These do too, as does an UPDATE or DELETE in a transaction whose `WHERE` lacks the key. DynamoDB's behavior is taken from published measurements; the service was not called.

**Test.** `TestStatementThatDoesNotFitItsTableCancelsTheTransaction`.

**Cost.** The token record has one more field.
