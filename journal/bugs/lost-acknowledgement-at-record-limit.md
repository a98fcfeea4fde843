# A lost acknowledgement stopped a cluster with regions for good (fixed)

**Found by** a review of [commit offers](../one-round-trip.md). No release has it.

**Symptom.** The remote voters were slow for long enough that the leader had 512 pending records. A connection reset then dropped their acknowledgements. Writes and reads failed from then on, while the leader kept its role and every link worked.

**Cause.** Raft recovers a lost acknowledgement with an empty append. The leader dropped that message for a voter that had an offer, and relied on the next record. At its limit it proposes none.

**Fix.** The message is dropped only while the leader can propose. The simulation had missed it for two reasons: its load stays below the limit, and its resets also broke the leader's own connection, which makes Raft send the entries again.

**Test.** `TestLeaderAtItsLimitOfPendingRecordsRecoversLostAcknowledgements`.
