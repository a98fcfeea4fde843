# An unmounted node fails the restore of an on-demand backup

**State.** Open; no fix has been tried.

**Found by** a model testing the backup.

**How it showed.** With `--backup-on-demand` and one of two API nodes unmounted, a restore failed and called an intact backup damaged.

**Cause.** `checkLocation` passes while no chain runs, so a missing file counts as permanent damage.

**Fix to try.** Check the checkpoint of the newest closed chain.

**Test.** `test/known-issues/on_demand_restore_fails_on_unmounted_node.py` is expected to fail.
