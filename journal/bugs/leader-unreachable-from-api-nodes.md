# API nodes that could not reach the leader failed every call

**Found by** a model testing the store.

**Symptom.** A firewall rule between the API nodes and the leader alone stopped the cluster for as long as it lasted.

**Cause.** The leader kept its majority, and clients called only its own address.

**Fix.** When the leader has answered no probe for 600 ms while a follower still names it, a client sends its calls for the leader through that follower. Submissions are idempotent and the client still confirms each read version with the voters, so the relay is trusted with nothing. A transfer of leadership was rejected, since two API nodes with different faults would pass it back and forth.

**Test.** `TestClientThatCannotReachTheLeaderIsServed`.

**Cost.** One more method in the protocol. During the fault, calls take another hop, and the client probes the voters every 20 ms.
