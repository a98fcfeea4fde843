# Nodes on outdated directories let the commit log be trimmed

**Found by** the simulation, once it [unmounted all volumes at any time](simulation-omits-failed-faults.md).

**Symptom.** All replicas of a range started on outdated directories, or on empty ones in a cluster's first minute. When their real volumes returned, the range stayed unavailable, and the writes since their last flush were lost.

**Cause.** A node behind the trim version skips to the newest version, marks its keys as stale and flushes. Placement took that flush as a copy of the writes, and trimmed the log that the real volumes needed.

**Fix.** The trim version stays while every replica of a range reports some of its keys as incomplete.

**Tests.** `TestOutdatedDirectoriesOfAllReplicasKeepTheCommitLog`, `TestAllVolumesUnmounted`.

**Cost.** Such a range now makes the log grow until it is repaired or given up, like a range whose nodes are down.
