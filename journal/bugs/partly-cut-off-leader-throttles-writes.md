# A leader that was cut off from three store nodes throttled most writes

Found by a model testing the store.

**Symptom.** Of nine store nodes, the leader lost its links to the two other replicas of its ranges and to one more node. It kept a majority of the voters. About 75% of small writes got `ThrottlingException` for as long as the partition lasted.

**Cause.** Before the three nodes were marked down, a batch got only them as its holders, so the leader's own storage waited for it until the partition ended. It was the only live replica of its ranges, so its lag made admission control shed 95% of commits, which could not shorten that lag.

**First fix.** In a range with a down replica, admission control ignores the lag of a replica that has applied nothing for 5 s. A slow replica, a compaction backlog and a full disk still shed commits. From 20 to 60 s into the same partition, 3,691 of 3,691 writes succeeded.

**Cost.** The commit log grows at the full write rate during such a partition, until it has half of a log node's available space. The throttling then returns.

**What the first fix broke.** It had no such bound. A model testing it let the log take the leader's disk down to its reserve, and then killed the two other replicas. The leader's backlog did not fit, so its ranges stayed unavailable and all commits were refused until space was freed. No write was lost. With the bound, the same steps recovered unattended in 2 of 2 runs. [Skewed writes still cause it](stalled-replica-fills-disk.md).

**Final fix.** [The voters compare which nodes they reach](../leader-choice.md), so such a leader leaves after about 6 s, and admission control no longer ignores a stalled replica. `TestLeaderThatReachesOneReplicaOfARangeIsReplaced` checks the transfer.

**Still open.** If no voter reaches more nodes, writes are throttled as if those nodes had failed. Only the client then knows that they run, and the voters and the third replica get the same messages as after their failure, in which a batch has no copy left. Ignoring that replica's lag was the first fix. `TestPartitionFromTwoReplicasOfARangeThrottlesNoWrite` is an expected failure, with 95% of the commits refused.

**Failed attempt.** The leader transferred its role whenever commits were stored on down log nodes for 5 s, whatever their count. It stayed, and 2,575 of 3,753 writes were throttled: clients avoid down nodes while others suffice, so the leader sees no such commit. Its own stalled storage is no evidence either, since it also stalls if the holders have really failed. A fix needs the followers to tell the leader which down nodes they reach.
