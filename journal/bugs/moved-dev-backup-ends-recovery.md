# Moving the default backup of `lamina dev` ended earlier recovery

Found by a model testing the store.

**Symptom.** After a copy of `DATA_DIR/backup` and a restart with `--backup-url`, the earliest restorable time became the present, a deleted table's `SYSTEM` backup disappeared, and `lamina restore` needed `--source`.

**Cause.** The cluster id was empty without `--backup-url`, and the directory's path with it. The coordinator took the change for a copy of the directory, and started a new source.

**Fix.** When a source starts in the default location, `lamina dev` writes its path to the file `backup-origin`. The directory at that path keeps the empty id with any `--backup-url`. A copy has the original's path in that file, so in a shared location it still gets its own source, and cannot delete the original's files.

**Test.** `TestOnlyOriginalDevKeepsItsSourceInAMovedBackup`. Its case of 0.2.0 is an expected failure.

**Cost.** If `--backup-url` is added and the files are not copied, the status now reports the earlier times as lost, and a running backup fails for 30 s before it starts a new chain, as in a cluster.

**Limits.** A directory whose source began in release 0.2.0 gets no such file, and behaves as before: copies of it may exist with the same source, and nothing tells which is the original. A backup that began with `--backup-url` still gets a new source if that flag is dropped. In both cases the old files stay, and `lamina restore --source` reads them.
