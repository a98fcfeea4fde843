# A PartiQL write committed after its call had failed

**Found by** a model testing the store.

**Symptom.** An SDK's first attempt waited in a paused node. Its retry got `ResourceNotFoundException`. The table was then created, and the first attempt committed.

**Cause.** PartiQL reported a missing table without entering the write path, which records the refusal of a retry. It could not enter it with an invocation id, whose digest covered the actions and so needed the table's key names.

**Fix.** Every token now uses the fingerprint of the statements, which needs no schema, and every refusal goes through the write path. The one refusal that is not recorded, a batch with two writes to one item, is `OutcomeUnknown` on a retry. So is a transaction that has only an invocation id and no longer fits its tables, while records of 0.2.0 may exist.

**Tests.** `TestRefusedRetryOfAStatementStopsTheFirstAttempt`, `TestUnrecordedRefusalOfARetriedStatementIsAnUnknownOutcome` and `TestStatementReplaysAfterItsTableIsDeletedOrReplaced`.

**Cost.** A statement that does not fit its table takes a read and a commit, as an item call does.
