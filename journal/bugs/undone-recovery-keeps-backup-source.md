# After a forced recovery was undone, a restore returned the abandoned history

**Found by** a model testing the operator's tools.

**How it showed.** A cluster was started from the copies that were made before `lamina recover`. However long it then ran, `lamina restore` and `backup verify` succeeded with the recovered cluster's state, 10 of 510 items.

**Cause.** The recovery ended a chain without extending it, and began another under the same source. The copies continued the first chain, whose checkpoint agreed with them. A restore takes the chain that began last.

**Fix.** Before it extends a chain, each coordinator looks for a snapshot of a later chain of its source. The cluster then takes a new source, so a restore asks for `--source`.

**Test.** `TestClusterGetsANewSourceAfterAForcedRecoveryIsUndone` in `test/backup`.

**Cost.** One listing for each coordinator and chain. The new source begins with a gap, until its first snapshot is complete.
