# The size estimate raced with compactions

**Found** by the race detector in `TestRandomFaultsOfOneDiskChangeNoResult`, in 1 of 36 runs, and traced by a model that read Pebble's source.

**Cause.** Pebble 2.1.7's `EstimateDiskUsage` adds annotations to the nodes of its tree of tables without the database's mutex. The compaction picker uses the same slice of annotations, which an append moves. Pebble's pull request 5239 fixes it, but no release has that.

**Fix.** The engine sums the tables of its own view, and takes the blocks at either end from their resident indexes, so an estimate reads no file. As for reads, Pebble serves a span that is stale in the view or lacks its metadata. That uses `SSTables`, which has no annotations. The linter forbids `EstimateDiskUsage`.

**Cost.** `SSTables` walks and allocates for every table of the database, which is why it is not the only path: a node estimates each of its ranges every second period. Its cost on a node whose metadata exceeds the budget has not been measured.

**Test.** `TestSizeEstimateCountsTheBlocksOfTheSpan` checks both paths, and fails with the earlier call.
