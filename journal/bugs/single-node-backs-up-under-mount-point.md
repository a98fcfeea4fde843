# A single API node backed up under its mount point

**Found by** a model testing the backup.

**How it showed.** With its volume unmounted for over 30 s, or with no chain running, the only API node started a chain on its local disk. CreateBackup succeeded, and the next mount hid its files.

**Cause.** An unmounted volume looked like an emptied location, and only peers could contradict that.

**Fix in 0.3.0.** The coordinator stores the location's mount point. If the path is later on a file system that is mounted higher up, no chain starts there, and the status names the mount point. The old chain continues if the volume returns within the log's hold. An emptied location still starts a new chain.

At first only a chain stored it, so with `--backup-on-demand` the first CreateBackup after an unmount still succeeded on the local disk, as a model reviewing the fix showed. An idle coordinator now stores it too, once for each location.

**Test.** `TestFirstOnDemandBackupIsRefusedAfterAnUnmount`, `TestSingleNodeWritesNoBackupUnderItsMountPoint` and `TestOperatorCanGiveUpAnUnmountedVolume` in `test/backup`; `TestFindMountPoint` in `internal/blob`.

**Cost.** A `stat` call for each element of the path in each round; not measured. An operator who gives up the volume but keeps its path creates the directory `checkpoints` there.

**Limits.** A volume that was never mounted, or a bind mount from the same device, is not recognized. Nor is one whose mount point hides an earlier backup. The first looks like a location on the local disk, which is legal.

**Closed** by recording the fact instead. A chain starts in a directory only if it has `checkpoints/`, which `lamina backup init` creates, and no checkpoint write creates a directory. The mount points, device ids and counts of symbolic links are deleted. A bind mount is now recognized too. `TestSingleNodeWritesNoBackupBeforeItsVolumeIsFirstMounted` passes, and failed before.

- Every directory with a backup of an earlier release has `checkpoints/`, so it needs no step. A new marker file would have needed one.
- `lamina dev` and `lamina cluster` prepare their default location only if its path does not exist, since an existing one may be a mount point.
- The cost is one command for a new directory, and a directory that was wiped waits for it. The status is unhealthy meanwhile, and names the command.
- A mount point that hides an earlier backup, or in which an operator has run the command, still counts as a location.
