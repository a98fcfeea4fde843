# The ReturnValues of a successful write are not charged beforehand

**State.** Open. It remains from [the items of failed conditions](bug-failed-condition-response-memory.md).

**Symptom.** A DeleteItem with `ALL_OLD` builds a response of 1.35 MB on a node that has 0.75 MiB left for bulk calls. A failed condition with the same item is throttled. Many such calls together could exhaust an API node's memory.

**Cause.** The response is built after the commit, when the call can no longer be refused.

**Fix to try.** Charge the JSON size of the returned item to the call's admission ticket after the write is evaluated and before it commits. Do the same for the old items of a PartiQL batch.

**Test.** `TestReturnValuesOfASuccessfulWriteAreCharged` in `internal/api/protocol`, an expected failure.
