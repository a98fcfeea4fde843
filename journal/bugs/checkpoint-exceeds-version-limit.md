# The backup had gaps on a bucket that limits an object's versions

**Found by** a review of what the code assumes of S3. Some releases of MinIO refuse more than 10,000 versions of one object.

**Symptom.** The checkpoint was rewritten under one name each second, which reaches that limit in 2.8 hours. On a mock with a limit of 40, the backup failed after 40 s, and 304 s were not restorable before a new chain began.

**Fix.** The checkpoint is a path of three files. The current one gets a new name every 2,048 s, the one that names it every 48 days, and only the first keeps its name. That one reaches 10,000 versions in 1,300 years, and the others stay at about 2,048. The first file is still a whole checkpoint, so an earlier chain needs no migration.

| Alternative | Why not |
|---|---|
| Write the checkpoint less often | An idle cluster writes no log file, so its latest restorable time would lag. A rolled-back cluster would also be detected later |
| A name for each hour, found by a listing | That is a listing in each round, which on a versioned bucket scans the old versions |
| Two files | The first would reach 10,000 versions after about a year |

**Wrong guess.** Following the path with three reads in sequence tripled a round's time on a slow location, and `TestRetrySucceedsWhileTheBackupStaysBehind` failed. The coordinator knows which path to expect, and reads its files together. A round makes two more reads than before.

**Expiry.** Each expiry listed the files from the chain's beginning, so on a versioned bucket it scanned a delete marker for every file that the chain had ever had. That can exceed a request's timeout for good; it was not shown on a real bucket. The audit now stores the version of the last snapshot that it has deleted, and lists from there. The deletion of a whole chain still lists all of it.

A first fix listed from the oldest remaining snapshot. It never deleted files that appeared after their expiry: a whole snapshot without its document, if [a move](../../docs/operate/disaster-recovery.md#move-it) overlapped an expiry, or a paused node's write. Listing each range of names twice covers those. A file that appears more than one expiry late, without its snapshot's document, still stays until its chain is deleted. So does a checkpoint file whose deletion a crash has prevented.

**Tests.** `TestNoCheckpointFileHasManyVersions` and `TestInterruptedCheckpointLeavesThePreviousOne` in `internal/backup/archive`. In `test/backup`: `TestFaultAtACheckpointPeriodBoundaryLosesNoSecond`, `TestExpiryDeletesFilesThatAppearAfterTheirExpiry`, and `TestExpiryScansTheDeleteMarkersOfOneEarlierExpiry`, which fails without the stored version.
