# An import read the files in hidden directories

Found by a model testing the store.

**How it showed.** An editor's older copy in `.ipynb_checkpoints/` added a row that the user had removed.

**Cause.** Only the last component of a name was tested.

**Fix.** Every directory below the prefix is tested, also for the partial output of Hadoop, Hive and Spark. A prefix that names such a directory still reads it.

**Test.** `TestHiddenDirectoriesAreReadOnlyIfThePrefixNamesThem` in `internal/table/importer/source`.

**Cost.** None.
