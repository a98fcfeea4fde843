# EXISTS declined a condition that holds for a missing item

**Found by** a model testing the store.

**Symptom.** `EXISTS(... AND frozen IS MISSING)` on an absent item cancelled a payment that the equal ConditionCheck committed.

**Cause.** Every EXISTS got `attribute_exists` of the partition key as a further condition.

**Fix.** It no longer does. The records of 0.2.0 hash the old condition, so that one is still built for their fingerprint. DynamoDB's behavior is taken from published measurements; the service was not called.

**Test.** `TestExistsEqualsConditionCheck` and `TestVersion2RecordOfATransactionWithExistsReplays`.
