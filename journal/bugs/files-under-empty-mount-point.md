# Files were written under an empty mount point

Found by a model testing the store.

**How it showed.** While one API node had lost its mount, it wrote log files to its local disk, and their seconds could not be restored. An export was COMPLETED with 2,640 of 10,000 items in the bucket.

**Cause.** A node checked its location once for each chain, and never for a bucket. Every write created the missing directories.

**Fix.** After each write, the node must see a marker and then the file: the chain's checkpoint, or the file `_started_ID` of an export to a directory. Rewriting a checkpoint creates no directory. A model testing it then showed that a new chain, and a bucket's directory at a node's start, were still created under the mount point. So only `lamina dev` creates that directory, the peers confirm a chain in an empty location, and most nodes that can read the bucket must see `_started_ID`.

**Test.** `TestShortUnmountOnOneNodeLosesNoSecond` and `TestExportWritesNoDataUnderAnEmptyMountPoint` in `test/backup`.

**Cost.** The operator creates a bucket's directory. Two `stat` calls for each file in a directory (as reads they made a slow location fall behind, so S3 has none), and one call to each peer for each export; not measured. With two API nodes, an export waits while one has an empty mount point as its bucket. A single API node cannot tell that from an empty bucket; for the backup, [it now can](single-node-backs-up-under-mount-point.md).
