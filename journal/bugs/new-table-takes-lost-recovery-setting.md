# A new table could take over a lost table's recovery setting

Found by a model reading the code, and shown only with a unit test.

**Symptom.** After the loss of the id counter, the id of a table that had no rows left, only a recovery setting, was allocated again. A new table with the same name then had the old one's setting, and so its restorable times and its record of a deletion.

**Cause.** The [check for used ids](reused-table-ids.md) reads the rows whose key starts with an id. A setting's key starts with the table's name.

**Fix.** Without a counter, any recovery setting makes the allocation continue at a random high id, as any descriptor does. With a counter, which `lamina accept-outdated` may have set back, a setting with one of the next 32 ids does.

**Test.** `TestIDOfRecoverySettingIsNotAllocatedAfterTheCounterIsLost`, `TestIDOfRecoverySettingIsNotAllocatedAfterTheCounterWentBack`.

**Cost.** Each allocation reads the recovery settings.
