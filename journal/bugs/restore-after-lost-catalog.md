# A restore of a table that the catalog had lost gave an empty table

Found by a model testing the store.

**Symptom.** After `lamina discard-ranges` took the catalog's range but not that of the recovery settings, `RestoreTableToPointInTime` to an earlier second failed with a nil dereference. Once the application had created the table again, the call gave an `ACTIVE` table with 0 of 50 items.

**Cause.** The setting had no record of a deletion, so the call paired it with whichever table had the name, and read that table's id at the earlier second. Exports select their state in the same way.

**Fix.** Both calls refuse a setting whose table id is not that of the descriptor, and name `lamina backup restore-table`, which reads the descriptor from the backup. The other records of backups, restores, exports and imports hold their own descriptor or compare the id.

No call could remove that setting, so it also kept the continuous backup running. An API node now records the loss in it as a deletion without a descriptor. The backup may then stop, and the earlier times remain for the recovery period.

**Tests.** `TestSettingOfLostTableSelectsNoOtherTable`, `TestBackupStopsWhenItsOnlyTableIsLost`.

**Cost.** Each API node with a backup location reads the descriptors of the tables that have recovery when it starts, and once a minute.
