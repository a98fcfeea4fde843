# A restore had rows that a restarted import had discarded

**Found by** a model reviewing the backup; a test then showed it.

**How it showed.** An import starts again after a cluster restore or an upgrade, and clears its table first. If its files had lost a record meanwhile, a restore, export or backup of the table could have that item, although the table did not.

**Cause.** The readers of one table ignore range clears, so that they can read a deleted table. They relied on a restarted load writing the same rows again.

**Fix.** A restarted import gives its table and indexes new internal ids, and drops the old ones. A restarted restore reads the same rows, and is unchanged.

**Test.** `TestRestoreLacksTheRowsThatARestartedImportDiscarded` in `test/backup`. It writes the discarded row itself.

**Cost.** None.
