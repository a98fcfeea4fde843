# A leader that accepted no new connection stopped every call

**Found by** a model testing the store, on real processes.

**Symptom.** A firewall dropped new connections to the leader, or its port dropped large packets. Every call of an API node without a working connection failed for as long as the fault lasted.

**Cause.** Raft's open connections kept the leader in place. [The relay](leader-unreachable-from-api-nodes.md) needs a new connection too.

**Fix.** A follower whose relay has failed to connect for 1.5 s asks the leader, on its open connection, to transfer the leadership. Once a majority of the voters ask, the leader transfers it to one of them. A fault of API nodes alone still moves no leader.

**A regression of the first fix**, found by a model testing it. The leader obeyed any one follower, and chose the voter with the longest log. So a follower that could open no connection moved the leadership every 2 to 5 s, which kept a dead voter from being replaced and delayed a drain. And two of five voters that accepted no connection passed the leadership to each other.

**Beside a restarted voter** the leader stayed at first, since that voter has no open connection on which to ask. A voter that answers the leader's probes but no Raft message now counts toward the majority, once that has lasted 10 s.

**Test.** `TestLeaderThatAcceptsNoNewConnectionIsReplaced`, `TestLeaderThatAcceptsNoNewConnectionIsReplacedBesideARestartedVoter`, `TestFollowerThatOpensNoConnectionDeposesNoLeader`, `TestFollowerThatOpensNoConnectionDeposesNoLeaderBesideAFailedVoter` and `TestLeadershipPassesToAVoterThatAcceptsConnections`.

**Cost.** One more method in the protocol. Calls fail until two dials have timed out, and for 10 s more beside a restarted voter.

**Still open.** If one of three voters is down as well, a new API node is not served. An attempt let the only responding follower take over after 15 s, and the client's reads still failed: it confirms each read version with a majority of the voters, and reaches only one of three, whichever leads. So that attempt was dropped. A second attempt relayed the client's calls over Raft's open connection. That served its reads, since the leader and the relay are a majority. It was dropped too: with three nodes the client still reaches too few log nodes to write, and clients' calls would delay Raft. `TestLeaderThatAcceptsNoNewConnectionIsReplacedBesideADownVoter` is expected to fail.
