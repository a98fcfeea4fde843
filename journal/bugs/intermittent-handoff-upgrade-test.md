# The upgrade test of handoff logs failed intermittently

**Found by** a run of `TestUpgradeKeepsWritesThatAreOnlyInHandoffLogs`.

**Symptom.** The test failed in its setup. Killing one replica 600 ms before the others reproduced it.

**Cause.** Its rebuild delay of 1 s was below the down timeout, so 0.2.0 evicted the first killed replica, which then got no handoff log. The current code evicted such a replica too.

**Fix.** The test runs 0.2.0 with a delay of 10 s, and the upgraded cluster still with 1 s. Placement no longer evicts a stopped replica before it is marked down. See the [reviews of placement](../audit-0.3.0.md#further-reviews-of-placement).

**Tests.** That test, `TestStoppedReplicaIsNotEvictedBeforeItIsMarkedDown` and `TestReplicaThatStopsDuringCatchUpIsNotEvicted`.
