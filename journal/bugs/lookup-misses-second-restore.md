# `lamina lookup` reported an undone payment as committed

Found by a model testing the store.

**How it showed.** A table was restored twice from one backup. A payment between the restores was COMMITTED, although the table lacked it.

**Cause.** The lookup found a replacement only among the present table's ancestors.

**Fix.** A write is TABLE_REPLACED if one of its tables is gone and a later table exists, unless a restore under the same name has kept the write.

**Test.** `TestLookupReportsAPaymentThatASecondRestoreHasUndone` in `test/backup`.

**Cost.** A write to a table that was only deleted can be TABLE_REPLACED too.
