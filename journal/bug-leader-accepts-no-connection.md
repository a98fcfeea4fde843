# A leader that accepted no new connection stopped every call

**Found by** a model testing the store, on real processes.

**Symptom.** A firewall dropped new connections to the leader, or its port dropped large packets. Every call of an API node without a working connection failed for as long as the fault lasted.

**Cause.** Raft's open connections kept the leader in place. [The relay](bug-leader-unreachable-from-api-nodes.md) needs a new connection too.

**Fix.** A follower whose relay has failed to connect for 1.5 s asks the leader, on its open connection, to transfer the leadership. Once a majority of the voters ask, the leader transfers it to one of them. A fault of API nodes alone still moves no leader.

**A regression of the first fix**, found by a model testing it. The leader obeyed any one follower, and chose the voter with the longest log. So a follower that could open no connection moved the leadership every 2 to 5 s, which kept a dead voter from being replaced and delayed a drain. And two of five voters that accepted no connection passed the leadership to each other.

**Test.** `TestLeaderThatAcceptsNoNewConnectionIsReplaced`, `TestFollowerThatOpensNoConnectionDeposesNoLeader` and `TestLeadershipPassesToAVoterThatAcceptsConnections`.

**Cost.** One more method in the protocol. Calls fail until two dials have timed out. The leader stays if the API node reaches only a minority of the voters, as when one of three is down as well, or has restarted and so has no open connection to it. `TestLeaderThatAcceptsNoNewConnectionIsReplacedBesideADownVoter` is expected to fail.
