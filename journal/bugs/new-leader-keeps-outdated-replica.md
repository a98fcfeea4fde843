# A new leader kept an absent region's outdated replica, and removed its intact one

Found by a model testing the fixes to regions, on real processes.

**Symptom.** Beside a witness, a storage node crashed, the log was trimmed past its last flush, and its region was then cut off with the leader. The new leader removed that region's other, intact replica as surplus. The loss of the second region then lost about 580 of 1,020 acknowledged items, and the status had reported no only copy.

**Cause.** Without a node's report, placement compared the version at which the node was marked down with the trim version. A disk ends at its last flush, which is earlier. A node that had stalled while it ran had no such version at all.

**Fix.** The order record that trims past a replica's flush sets `Node.MayLackWrites`. An unknown flush counts as passed by any trim, and the flag is also set while a replica is incomplete. Only a report clears it, and a registration keeps it. Counting every silent node as outdated would instead raise the critical alert at each loss of the leader's region.

**Cost.** The topology has a new optional field, and two more changes for each node that the trim passes. If that node has the log role, each makes the storage nodes flush early. A trim by an earlier release is still judged by the down version.

**Tests.** `TestNewLeaderKeepsTheLastIntactReplicaOfARegion`, `TestNewLeaderReportsAnOnlyCopyUntilTheOutdatedReplicaHasCaughtUp`.
