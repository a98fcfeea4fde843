# The retry of a schema call was a mismatch

**Found by** a model testing the store.

**Symptom.** A schema call that was retried with its table's ARN for the name got `IdempotentParameterMismatchException`. An export that was retried under one `Idempotency-Key` got `ExportConflictException`, although it had started.

**Cause.** The fingerprint covered the request as it was spelled, with the `ClientToken` that an SDK generates for each call.

**Fix.** For every schema call it covers the resolved table name, and no `ClientToken`. Records of earlier releases still match the request as it was sent.

**Test.** `TestSchemaCallRetriedByARNIsAReplay` and `TestFingerprintCoversOnlyTheMeaningOfARequest`.
