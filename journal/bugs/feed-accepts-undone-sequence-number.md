# The feed accepted a sequence number that a restore had undone

**Found by** a model testing the documented limits.

**Symptom.** A warehouse that continued from its export's number kept 20 payments that the restored table lacked.

**Cause.** Only a cursor named its history.

**Fix.** A restore stores in each stream the versions between its state and its first version, and a forced recovery's are in its incarnation. The feed refuses a number among them, and names the one at which the new history starts. The bounds can be too wide, with a merged log file or diverged storage, so a number counts as kept if a row follows it within them.

**Cost.** Two numbers in a stream's descriptor for each restore. A script that took the number from its cursor must take it from the error.

**Test.** `TestFeedCursorFromBeforeARestoreIsRefused`, which had required that the undone number be accepted.

**Still open.** A position of one restore, on a second restore to a later time, is refused, but the named number follows the records that only the second has. Start from a new export.
