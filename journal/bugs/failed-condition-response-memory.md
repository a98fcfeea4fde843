# The items of failed conditions were not charged

Found by a model testing the store.

**Symptom.** Sixty clients sent failing ConditionChecks with `ALL_OLD` on items with 17.5 MB of JSON each. The API node passed 3 GiB in seconds.

**Cause.** Reads pay for their response's JSON before they build it. Writes did not.

**Fix.** The items of a failed condition are charged first, and the response is allocated once. The same load reached 935 MiB. `ReturnValues` needed [another fix](return-values-not-charged.md).

**Test.** `TestItemsOfAFailedConditionAreCharged` in `internal/api/protocol`.

**Cost.** On a node that is short of memory, such a call gets `ThrottlingException`. At first its failure [was recorded all the same](throttled-decline-is-recorded.md).
