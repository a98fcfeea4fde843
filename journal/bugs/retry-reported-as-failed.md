# The retry of a committed write got a definite error

**Found by** a model testing the store.

**Symptom.** A committed ExecuteTransaction, retried after DeleteTable, got `ResourceNotFoundException`. An SDK's retry that was 16 minutes late got `InvalidSignatureException`. The metric of unknown outcomes stayed 0 through 301 of them.

**Cause.** Five places decided between a failure and an unknown outcome, and they disagreed. A statement's fingerprint depended on its table's key names.

**Fix.** All errors take [one exit](../error-exit.md), and every unknown outcome is counted. With an explicit token, the fingerprint is that of the statements.

**Tests.** `TestStatementReplaysAfterItsTableIsDeletedOrReplaced`, `TestRefusedRetryIsAnUnknownOutcomeAndIsCounted`.
