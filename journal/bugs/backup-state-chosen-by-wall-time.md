# Backups and latest restores chose their state by wall time

Found by a model testing the store.

**How it showed.** After a 3 s pause had set the store's wall time back, a backup and a latest restore lacked an acknowledged write. After a correction of the clock by 300 s, a backup had 89 of 359 payments.

**Cause.** The calls computed a second from the wall time, and took the oldest chain that had reached it. An earlier estimate of the log's time covered small steps only.

**Fix.** The calls compare their read version with the version that the log has saved; see [the state of a backup](backup-state-fixed-after-the-call.md). A deleted table's snapshot and last second are selected by version too.

**Test.** `TestCopiesHaveEveryWriteAfterAClockCorrection` and `TestTableDeletedInAGapHasNoLatestTime` in `test/backup`.

**Cost.** Optional members in stored settings and operations. The latest time of a table that was deleted in a gap is refused.
