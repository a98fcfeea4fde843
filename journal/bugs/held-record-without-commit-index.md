# A follower judged a held record before it knew its leader's commit index

**Found by** a review of [the gate](../one-round-trip.md), which suspected both symptoms. No release had it.

**Symptoms.**

- A log node registered, the next record had a batch on it, and all nodes lost power. The cluster then never served again. In the simulated store that took a power cut within 60 ms of the registration, and occurred in 4 of 12 such runs.
- A follower that had missed a leader's election counted a copy on a draining node, which that leader might already be removing. A write could have been lost only with its region, in the seconds before a second one flushed it. This was shown only with Raft messages that a test built.

**Cause.** The gate holds a whole append, and with it the leader's commit index. After the power cut the follower had the registration in its log, but had not applied it, so it did not know the batch's region. The lagging follower had applied no entry of its leader, and concluded that the leader had committed none.

**Fix.** Until a follower has applied an entry of its leader, it splits each append before the first gated batch, even if no entry precedes that. Raft gets the first part at once, and the batch is judged in the resulting state.

**Tests.** `TestFollowerLearnsTheCommitOfABatchsHolderFromTheHeldAppend` and `TestLaggingFollowerCountsACopyOnADrainingNodeOnlyForANewLeader`.
