# A symbolic link hid the unmount of the backup's volume

**Found by** a model reviewing [the check of the mount point](bug-single-node-backs-up-under-mount-point.md).

**How it showed.** If the location was a link to a mount point on a third file system, its mount point was the link both before and after an unmount. The check then let a single API node start a chain under the mount point.

**Cause.** The search for the mount point went through the parents of the link, not those of its target.

**Fix.** It resolves the links first, and fails at a dangling one. Only a mount point that is a parent of the recorded one, or of the link, counts as an unmount, so a link may still be pointed to another volume. At first the parents of the link did not count, which hid the unmount of a volume that held it, as a model reviewing the fix showed.

**Test.** `TestFindMountPointFollowsSymbolicLinks` in `internal/blob`, and `TestChainStartsBehindAChangedLinkButNotWhereTheLinkHasGone` in `test/backup`.

**Cost.** One more system call for each element of the path in each round; not measured.

**Still open.** The unmount of a volume that holds the link is missed in two cases: the link leads to a file system above the one that the unmount exposes (`/`, with a separate `/var`), or the location reaches that volume through a second link. With real mounts, a single API node had a snapshot under the mount point 45 s later in both, and the status warned that the earlier times were lost. `TestSingleNodeWritesNoBackupAfterTheVolumeWithItsLinkIsUnmounted` is expected to fail.

Counting every change of the mount point as an unmount fixed both in that test. It was dropped, because it also stopped the backup behind a changed link and on a newly mounted volume. A fix has to record the mount point of each link.
