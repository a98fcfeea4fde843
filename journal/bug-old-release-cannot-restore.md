# After an upgrade, 0.2.0 could not restore its last seconds

Found by a model testing the store.

**How it showed.** The documented way back, 0.2.0's `lamina restore --time` with a time just before the upgrade, reported a missing log file.

**Cause.** 0.2.0 needs a later log file to know that it has all earlier ones, and ignores the names of the new format.

**Fix.** The first log file after the upgrade has a name of the old format. 0.2.0 reads only that name.

**Test.** `TestFirstLogFileAfterAnUpgradeHasTheEarlierNameFormat` in `test/backup`.

**Cost.** One optional member in the coordinator's state.

**Limit.** The commits of the last second or two before the stop are saved by the new release, in its format. 0.2.0 refuses those seconds, and calls the backup damaged; the second before them restored in a run with real nodes. With the clients stopped 4 s before the nodes, it restored every write. Closing this would need a writer of the old format, and the released message cannot change, so the upgrade procedure says what to do. `TestLastCommitsBeforeAnUpgradeAreSavedInTheEarlierFormat` is expected to fail.
