# A latest restore returned an earlier table with the same name

Found by a model testing the store.

**How it showed.** A table was deleted, restored under its name, written and deleted again. A restore to the latest time succeeded with the first table's items.

**Cause.** The second table had no recovery setting, so its deletion recorded nothing, and the newest setting of the name was the first table's.

**Fix.** Deleting an active table marks the settings of all earlier tables with its name as superseded. The latest time of a superseded table is refused; a given time still selects it. The mark also outlasts a later setting with a shorter period. Deletions under 0.2.0 left no record, so they are not covered.

**Test.** `TestLatestTimeIsNeverThatOfAnEarlierTableWithTheName` in `test/backup`.

**Cost.** One optional member in a stored setting, and one range read in DeleteTable.
