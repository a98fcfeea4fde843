# A throttled write had recorded a decline

**Found by** a model testing the store. It came with the fix for [the items of failed conditions](failed-condition-response-memory.md), and was in no release.

**Symptom.** Beside Scans and small calls, a conditional debit of a 200 kB item with `ReturnValuesOnConditionCheckFailure=ALL_OLD` got `ThrottlingException`. After a deposit, its retry was declined with the old balance, in 24 of 24 accounts.

**Cause.** The handler charged for the old item's JSON after the decline's record had committed, and reported a refusal as a throttle. PartiQL had the same mistake, in 0.2.0 too: after a recorded `ValidationException` it reads the table's descriptor again, and a failure of that read said that the attempt wrote nothing.

**Fix.** A write pays for the items of failed conditions before its commit, as for `ReturnValues`. An answered write also marks its admission ticket, and the handler then turns every retryable error of that request into `OutcomeUnknown`. Schema calls have no step that can fail after their commit. In the same load, all 23 throttled debits succeeded on their retry.

**Tests.** `TestThrottledDeclineIsNotRecorded` and `TestRefusalAfterACommitIsAnUnknownOutcome` in `internal/api/protocol`.

**Cost.** On a node that is short of memory, a replayed or hot item's decline with over 64 KiB of items gets `OutcomeUnknown` in place of `ThrottlingException`.
