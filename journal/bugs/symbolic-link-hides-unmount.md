# A symbolic link hid the unmount of the backup's volume

**Found by** a model reviewing [the check of the mount point](single-node-backs-up-under-mount-point.md).

**How it showed.** If the location was a link to a mount point on a third file system, its mount point was the link both before and after an unmount. The check then let a single API node start a chain under the mount point.

**Cause.** The search for the mount point went through the parents of the link, not those of its target.

**Fix.** It resolves the links first, and fails at a dangling one. Only a mount point that is a parent of the recorded one, or of the link, counts as an unmount, so a link may still be pointed to another volume. At first the parents of the link did not count, which hid the unmount of a volume that held it, as a model reviewing the fix showed.

**Test.** `TestFindMountPointFollowsSymbolicLinks` in `internal/blob`, and `TestChainStartsBehindAChangedLinkButNotWhereTheLinkHasGone` in `test/backup`.

**Cost.** Two more system calls for each element of the path in each round; not measured.

**A link on the unmounted volume.** Mount points alone missed two layouts: the link leads to the root file system, or the location reaches that volume through a second link. Counting every change of the mount point as an unmount fixed both, but stopped the backup behind a changed link and on a newly mounted volume. The state now also has the number of links in the path, and a lower one counts as an unmount. `TestSingleNodeWritesNoBackupAfterTheVolumeWithItsLinkIsUnmounted` covers it. Its cost: a location without a backup that is deliberately reached through fewer links, also before the first backup, needs the directory `checkpoints`. The status is unhealthy and says so.
