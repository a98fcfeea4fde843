# A PartiQL write of 0.2.0 was reported as failed after its table's deletion

**Found by** a model testing the store, before 0.3.0 was released.

**Symptom.** Release 0.2.0 committed a statement. After the upgrade its table was deleted, or replaced with another key. The retry got `ResourceNotFoundException` or a `ValidationException` under an invocation id, and `IdempotentParameterMismatchException` under an explicit token. Each says that the write was not applied.

**Cause.** That release hashed the statement's key and conditions, which cannot be told apart without the table's key schema.

**Fix.** If an explicit token's record is a success and names a deleted table, the retry gets `TableReplacedException`. An invocation id's record cannot be found, so a retry that no longer fits its table gets `OutcomeUnknown` if any table was deleted recently. A transaction already did.

**Test.** `TestCommittedStatementOfAnEarlierReleaseIsNotReportedAsFailedAfterItsTableIsDeleted`, on the rows of 0.2.0.

**Cost.** For 44 to 88 minutes after the upgrade, and only after a recent deletion, an SDK's retry of a statement that never fitted its table gets `OutcomeUnknown` too, as does its batch.
