# A leader that reached no log node let the commit log fill

Found by a model reading the code, and shown in a simulated cluster.

**Symptom.** A leader with only the sequencer role was cut off from all log and storage nodes, but not from the other voters. Calls continued at first, and the status showed those nodes as down. With disks of 256 MiB, commits stopped after 256 commits of 900 kB.

**Cause.** Storage nodes read the order from the followers, but placement runs beside the leader, and trims nothing without reports. Raft had no reason to replace the leader.

**First fix.** The leader transfers its role if every log node is down while clients have, over 5 s, submitted batches that log nodes stored. Log nodes that have really stopped store none, so their outage moves no leader.

**A regression of the first fix**, found by a model reading it. The successor was the voter with the longest log, so voters that were cut off passed the role to each other every 5 s, and could leave out one that was not. It now goes to the next voter in turn, and each node gives it up at most once a minute.

**A leader that reached one log node** stayed at first, and reported the others as down. The condition is now that fewer log nodes are up than a batch needs, while clients submit batches that a down node has stored.

**Test.** `TestDedicatedLeaderThatReachesNoLogNodeIsReplaced`, `TestDedicatedLeaderThatReachesOneLogNodeIsReplaced` and `TestLeadersThatReachNoLogNodeCauseFewElections`.

**Final fix.** Those rules missed a cluster without writes, and a leader that reached enough log nodes for a batch. [A comparison of the nodes that each voter reaches](../leader-choice.md) replaced them. `TestDedicatedLeaderThatReachesOneLogNodeIsReplacedWithoutWrites` and `TestLeaderStaysWhileNodesAreDown` check it.
