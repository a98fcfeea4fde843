# The retry of a PartiQL batch never got its result

**Found by** a model testing the store, before 0.3.0 was released.

**Symptom.** A batch had a debit and an UPDATE without its key. After one dropped connection, the SDK's retry committed the debit and got `OutcomeUnknown`, as did every further attempt.

**Cause.** A statement that does not fit its table had no digest under an invocation id, so its retry could not rule out an earlier commit. That failed the whole batch.

**Fix.** The digest [covers the statements](statement-commits-after-refusal.md), so the refusal is recorded and reported for its own statement.

**Test.** `TestRetriedBatchReportsItsInvalidStatements`.
