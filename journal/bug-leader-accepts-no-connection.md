# A leader that accepted no new connection stopped every call

**Found by** a model testing the store, on real processes.

**Symptom.** A firewall dropped new connections to the leader, or its port dropped large packets. Every call of an API node without a working connection failed for as long as the fault lasted.

**Cause.** Raft's open connections kept the leader in place. [The relay](bug-leader-unreachable-from-api-nodes.md) needs a new connection too.

**Fix.** A follower whose relay has failed to connect for 1.5 s asks the leader, on its open connection, to transfer the leadership. A fault of API nodes alone still moves no leader.

**Test.** `TestLeaderThatAcceptsNoNewConnectionIsReplaced`.

**Cost.** One more method in the protocol. Calls fail until two dials have timed out. If an API node reaches only a follower that can open no connection itself, the leadership can move every few seconds.
