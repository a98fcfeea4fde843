# Some backup files were never deleted

Found by a model testing the store.

**How it showed.** Expired files stayed while the location was full, so the backup could not resume. The temporary file of a killed write stayed for good, and so did files of backups that were cancelled.

**Cause.** Expiry needed a successful round, and began with a write. Listings hide temporary files. A cancelled job could finish a write after the deletion had listed the files.

**Fix.** A round that finds the location full runs the expiry, which then needs no write. Expiry and deletion remove the temporary files of their names. An interrupted operation's files are deleted again after a minute.

**Later files.** A write that took 100 s still left its file (`TestCancelledBackupLeavesNoLateFile`). A job that finds its lease lost and its operation ended now queues that deletion once more. A file remains only if its node then dies or cannot reach the store. No scan can find it safely, since an unknown id in a shared location may be another cluster's backup in progress.

**Test.** `test/backup/cleanup_test.go`.

**Cost.** One more listing of a directory for each deletion.
