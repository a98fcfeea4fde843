# Valid requests were refused, or answered wrongly

**Found by** a model testing the store.

**Symptom.** UpdateTable refused `BillingMode=PAY_PER_REQUEST` beside a new index, which 0.1.0 and DynamoDB accept. PartiQL refused `WHERE FALSE` and `WHERE ok = (amount > 60)`. A deleted table had no `SYSTEM` backup. LookupToken returned a whole chunked item for an `UPDATED_NEW` write.

**Cause.** The validation of UpdateTable was too strict. The PartiQL forms and `SYSTEM` backups were not implemented. A token's record kept the chunked image whenever that was smaller than the updated attributes.

**Fix.** The requests are accepted, a deleted table with recovery has a `SYSTEM` backup, and the record holds only the updated attributes.

**Tests.** `TestInvalidTableUpdatesAreRefused` (it has the accepted cases too), `TestConditionsThatMappersGenerate`, `TestDeletedTableHasASystemBackup`, `TestLookupReturnsOnlyTheUpdatedAttributesOfALargeItem`.
