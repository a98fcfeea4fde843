# A returned table could not be restored to its latest time

Found by a model testing the store.

**Symptom.** `lamina accept-outdated` brought back a table whose name a later table had used, with recovery. A restore or an export to the latest time then said that recovery was not enabled.

**Cause.** The call took the setting with the highest table id for that of the last table with the name. The same order chose the source after another deletion, and among settings that both had the requested time.

**Fix.** The existing table's setting takes precedence, and then one that no later deletion has superseded.

**Test.** `TestReturnedTableIsTheSourceAfterItsNameWasReused`.

**Cost.** None.
