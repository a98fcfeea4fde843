# Another cluster's backup made tokens look replaced

Found by a model testing the store.

**How it showed.** After `lamina backup restore-table --backup-id` of another cluster's backup, `lamina lookup` reported TABLE_REPLACED for payments in an unrelated table.

**Cause.** The restored table listed its source as an ancestor by the other cluster's table id, which here was the unrelated table's.

**Fix.** A backup that this cluster does not know gives no ancestor. Nor does one that a cluster restore has adopted, if its table was created after the restored second.

**Test.** `TestBackupFromAnotherClusterReplacesNoTableWithItsID` in `test/backup`.

**Cost.** One optional member in a stored operation.
