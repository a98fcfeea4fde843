# OnDemandThroughput locked out writes, and did not limit reads

Found by a model testing the store.

**Symptom.** Ten seconds of ConditionChecks left a debt of 3,480 s, during which every write to the table was throttled. Reads and PartiQL batches were served at up to 200 times their limit.

**Cause.** A check was admitted against the read limit but charged to the write limit, whose debt had no bound. A ticket remembered a use but not its refusal, so a read's second attempt, or a batch's second statement, passed.

**Fix.** One rule chooses the limit for both steps: the write limit if the call writes the table, and else the read limit. A ticket repeats its refusal. A debt is at most a minute of the limit.

**Test.** `TestConditionChecksUseOnlyTheReadLimit` in `internal/table`, and `TestRefusedUseStaysRefusedAndDebtIsBounded` in `internal/admission`.

**Cost.** Reads above `MaxReadRequestUnits` are now throttled.
