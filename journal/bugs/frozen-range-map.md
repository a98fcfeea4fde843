# A follower served a frozen range map

**Found by** a model testing the store.

**Symptom.** A firewall dropped one follower's outgoing connections. API nodes that watched it failed every call for a range that had moved, for as long as the fault lasted.

**Cause.** The follower still received heartbeats, so it counted as serving. Its acknowledgements were lost, so the leader soon sent it no entries, and it answered "no change" for ever.

**Fix.** A follower that has applied no order record for 1 s refuses to serve the topology, the order and its position. Its clients then choose another voter. Storage nodes and the backup's feed use the same check.

**Test.** `TestFollowerThatReceivesOnlyHeartbeatsServesNoTopology`.

**Cost.** While commits stall for over 1 s, only the leader serves these calls.
