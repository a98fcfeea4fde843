# A stalled last replica can lack room for its backlog

Found by a model testing [an unreleased fix](partly-cut-off-leader-throttles-writes.md), which caused it. No write is lost.

**Symptom.** On 500 MiB disks, a partition stalled the leader's storage for 100 s, under writes to four partition keys in its ranges. Its disk was fuller than the others. The two other replicas were then killed. The backlog did not fit, so 17 ranges stayed unavailable and all commits were refused until space was freed.

**Cause.** Admission control ignores that replica's lag until one log node's share of the commit log is over its budget. With skewed writes, the replica must store more than that share.

**Attempt.** That bound was the fix for evenly spread writes. An exact one needs the backlog of each replica, which no node reports. Ignoring the lag was kept, because without it the partition alone throttles most writes at once, while this outage also needs two lost nodes and a nearly full disk.

**Fix.** Now that [such a leader leaves](../leader-choice.md), admission control counts the lag of a stalled replica again.

**Test.** `TestAdmissionShedsBeforeAStalledReplicasBacklogExceedsItsDisk`.
