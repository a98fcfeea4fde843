# A throttled PartiQL batch was an unknown outcome

**Found by** a model testing the store.

**Symptom.** The first attempt of a BatchExecuteStatement whose statements were all throttled got `OutcomeUnknown`, although it wrote nothing.

**Cause.** Any batch of several statements was assumed to have other writes.

**Fix.** That holds only if another statement has a result, or an unknown outcome.

**Test.** `TestBatchThatWroteNothingIsThrottled`.
