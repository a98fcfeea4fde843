# Going back to 0.3.0 mixed two histories in a backup

**Found by** a model testing the operator's tools.

**Symptom.** After an upgrade was undone with copies of the data directories, restores had the abandoned payments and lacked later ones.

**Cause.** 0.3.0 reads only the first file of a checkpoint's path. The first round after the upgrade wrote it, with only commits from before the stop, and the next write was 48 days later.

**Fix.** Each coordinator rewrites that file once, when the chain has a commit from its own lease. 0.3.0 then finds a version that it lacks, and starts a new source.

**Cost.** One write for each change of the coordinator.

**Test.** `TestFirstCheckpointFileHasACommitFromAfterARestart`.
