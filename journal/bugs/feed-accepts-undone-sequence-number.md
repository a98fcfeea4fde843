# The feed accepted a sequence number that a restore had undone

**Found by** a model testing the documented limits.

**Symptom.** A warehouse that continued from its export's number kept 20 payments that the restored table lacked.

**Cause.** Only a cursor named its history.

**Fix.** A restore stores in each stream the versions between its state and its first version, and a forced recovery's are in its incarnation. The feed refuses a number among them, and names the one at which the new history starts. The bounds can be too wide, with a merged log file or diverged storage, so a number counts as kept if a row follows it within them. For a position of an earlier restore to an earlier time, the error names that restore's state, since the records after it are new to the reader.

**Cost.** Two numbers in a stream's descriptor for each restore. A script that took the number from its cursor must take it from the error.

**Test.** `TestFeedCursorFromBeforeARestoreIsRefused`, which had required that the undone number be accepted, and `TestCursorOfOneRestoreContinuesWithTheAddedRecordsOfAnother`.

**Still open.** If the first of two restores is not recorded in the location, the number that the second names for its positions follows the records that only the second has.
