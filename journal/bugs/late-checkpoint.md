# A paused coordinator moved the checkpoint back

Found by a model testing the store.

**How it showed.** A coordinator that resumed after the loss of the store wrote its old checkpoint. `lamina restore` of 0.2.0 then exited with 0 and had 1 of about 500 payments.

**Cause.** The restore took the latest time from the checkpoint.

**Fix.** It was already fixed: the restore follows the log files past the checkpoint. The late write still happens, and hides no commit.

**Test.** `TestLateCheckpointHidesNoSavedCommit` and `TestEveryReportAgreesWithTheFiles` in `test/backup`.

**Cost.** None.
