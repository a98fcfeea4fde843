# Some backup files were never deleted

Found by a model testing the store.

**How it showed.** Expired files stayed while the location was full, so the backup could not resume. The temporary file of a killed write stayed for good, and so did files of backups that were cancelled.

**Cause.** Expiry needed a successful round, and began with a write. Listings hide temporary files. A cancelled job could finish a write after the deletion had listed the files.

**Fix.** A round that finds the location full runs the expiry, which then needs no write. Expiry and deletion remove the temporary files of their names. An interrupted operation's files are deleted again after a minute; a node that is paused for longer can still leave one.

**Test.** `test/backup/cleanup_test.go`.

**Cost.** One more listing of a directory for each deletion.
