# Calls that never return disable a directory until a restart (open)

**Found by** a model reviewing the backup; a test then showed it.

**How it showed.** Once 256 calls are blocked on a hung volume, the node starts no more. If the volume answers again, they return and the node recovers. If it is unmounted lazily and replaced, they may never return, and that node cannot use the new volume. Other API nodes take over; a single one has no backup.

**Cause.** Each blocked call holds a thread, so their number is bounded.

**Considered, but not built.** Granting new slots after a delay, or after a probe succeeds, leaks 256 more threads each time on a volume that answers some calls and blocks others. That would end in a crash of a node that still serves payments. The error now names the blocked calls, and says to restart the node.

**Test.** `TestDirectoryWorksAfterAHungVolumeIsReplaced` in `internal/blob`, an expected failure.
