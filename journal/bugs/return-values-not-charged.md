# The ReturnValues of a successful write were not charged

**Found by** a model testing the store. It remained from [the items of failed conditions](failed-condition-response-memory.md).

**Symptom.** 200 clients updated items that have 17.5 MB of JSON, with `ALL_NEW`. The API node passed 3 GiB, whether each had its own item or all had one.

**Cause.** The response was built after the commit, when the call could no longer be refused.

**Fix.** A write pays for the JSON of its result between its evaluation and its commit, and can be throttled there. That includes the old items of a PartiQL batch. A replay or a hot item's write learns its result only afterwards, so it pays then, and gets `OutcomeUnknown` if it is refused [for lack of memory](committed-result-paced.md). Both loads reached 1,010 MiB or less (one run each).

**Test.** `TestReturnValuesOfASuccessfulWriteAreCharged`.

**Cost.** A write that returns over 64 KiB is a bulk call, as such a read is. On a node that is short of memory, its committed result can take a retry.
