# EXISTS declined a condition that holds for a missing item

**Found by** a model testing the store.

**Symptom.** `EXISTS(... AND frozen IS MISSING)` on an absent item cancelled a payment that the equal ConditionCheck committed.

**Cause.** Every EXISTS got `attribute_exists` of the partition key as a further condition.

**Fix.** One that tests for a missing attribute no longer does. A first fix dropped it everywhere, and a review showed that `state <> 'CLOSED'` then paid a missing account. So did `state <> 'CLOSED' AND frozen IS MISSING` after the second, for which any such test sufficed. The tests for missing attributes must now satisfy the condition by themselves. The records of 0.2.0 hash the old condition, so that one is still built for their fingerprint. DynamoDB's behavior is taken from published measurements; the service was not called.

**Test.** `TestExistsEqualsConditionCheck`, `TestExistsNeedsItsItemUnlessItTestsForAbsence` and `TestVersion2RecordOfATransactionWithExistsReplays`.
