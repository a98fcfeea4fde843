# Three kinds of late request apply twice

**State.** Open.

**Symptom.** One attempt of a credit commits. Another waits until the token's record has expired, 44 to 88 minutes later, and commits too, if:

1. the store's clock and its API node's were both set back meanwhile;
2. it was dated ahead by about the length of its wait; or
3. it has no `X-Amz-Date`, which only a node without credentials accepts.

**Cause.** `Token.Admit` knows a request's age only from its date and the store's wall time.

**Fix to try.** For the first case, record backward steps of the store's wall time, and extend the records' lifetime by them. For the third, refuse a write that has a token but no date. The second looks like a new request, so only a token that contains its creation time, or a longer lifetime of records, would help.

**Tests.** Expected failures in `internal/table`: `TestAttemptDelayedAcrossABackwardClockStepAppliesOnce`, `TestAttemptDelayedUntilItsFutureDateAppliesOnce`, `TestDelayedAttemptWithoutADateAppliesOnce`.
