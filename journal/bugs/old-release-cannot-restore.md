# After an upgrade, 0.2.0 could not restore its last seconds

Found by a model testing the store.

**How it showed.** The documented way back, 0.2.0's `lamina restore --time` with a time just before the upgrade, reported a missing log file.

**Cause.** The new release saves the commits of the last second or two before the stop, and used its own format. 0.2.0 also needs a later log file to know that it has all earlier ones, and ignores the names of the new format.

**Fix.** The log files have format 1, in name and content, until 2 s after the new release takes over the chain. A first fix gave only the first file a name of that format, which left 0.2.0 without its last commits. A second kept the end of those 2 s in memory, so a change of the coordinator ended them early. With real nodes, 0.2.0 now verifies all 296 items that it acknowledged.

**Tests.** `TestLastCommitsBeforeAnUpgradeAreSavedInTheEarlierFormat` in `test/backup`. `TestFormatIsPinned` compares the written bytes with a file of format 1.

**Cost.** Two optional members in the coordinator's state, and a few log files that are never merged. 0.2.0 can now also restore the first seconds after the upgrade, but its API nodes refuse the table data of those.
