# A restore of a table that the catalog had lost gave an empty table

Found by a model testing the store.

**Symptom.** After `lamina discard-ranges` took the catalog's range but not that of the recovery settings, `RestoreTableToPointInTime` to an earlier second failed with a nil dereference. Once the application had created the table again, the call gave an `ACTIVE` table with 0 of 50 items.

**Cause.** The setting had no record of a deletion, so the call paired it with whichever table had the name, and read that table's id at the earlier second. Exports select their state in the same way.

**Fix.** Both calls refuse a setting whose table id is not that of the descriptor, and name `lamina backup restore-table`, which reads the descriptor from the backup. The other records of backups, restores, exports and imports hold their own descriptor or compare the id.

**Test.** `TestSettingOfLostTableSelectsNoOtherTable`.

**Limit.** No call removes the lost table's setting, so it keeps the continuous backup running, with its recovery period. `TestBackupStopsWhenItsOnlyTableIsLost` is expected to fail.
