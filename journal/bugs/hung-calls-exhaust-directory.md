# Calls that never returned disabled a directory until a restart

**Found by** a model reviewing the backup; a test then showed it.

**How it showed.** Once 256 calls were blocked on a hung volume, the node started no more. If the volume was unmounted lazily and replaced, they might never return, and that node could not use the new volume.

**Cause.** Each blocked call holds a thread, so their number is bounded. The bound was for the directory, not for its volume.

**Fix.** When no slot is free, the node reads the kernel's mount table, which touches no volume. If the mounts of the directory or its parents have changed, it gets 256 new slots. Granting them after a delay or a probe would leak threads without a bound.

**Test.** `TestDirectoryWorksAfterAHungVolumeIsReplaced` in `internal/blob`.

**Cost.** Up to 256 more blocked threads for each such change, or for a symbolic link in the path.

**Limits.** The mount table is Linux's. Only a node that has been the backup's coordinator knows where a symbolic link leads, and none does for a bucket. Otherwise the error still says to restart the node.
