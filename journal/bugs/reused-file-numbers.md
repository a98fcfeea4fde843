# An old run file hid stream records

Found by a model testing the store.

**Symptom.** After files from before a node's erasure were copied back into `storage/runs/`, GetRecords skipped 346 of 1,200 records without an error.

**Cause.** File numbers restarted at 1, and a file was trusted for its name. An intact file with other keys read as an empty span. The flush history, from which peers catch up, reused its names too. So did Pebble's tables, of which only the size is checked.

**Fix.** All three kinds of number start at random values, so an old file has no current name and is deleted as unused. Files of earlier releases keep their numbers, so each read of a run file also checks that its first and last keys enclose the extent. An id in the file would not have covered those.

**Tests.** `TestErasedDatabaseReusesNoFileName`, `TestRunFileWithOtherKeysIsDamage`.

**Cost.** Two more block reads each time a run file is opened; not measured. No format changes.
