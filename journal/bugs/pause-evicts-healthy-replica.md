# A pause of all nodes evicted a healthy replica

**Found by** a model reviewing placement.

**Symptom.** After all nodes had been paused for 2 minutes, a healthy replica could be evicted.

**Cause.** The leader counted the pause as a node's absence, from a report that was outdated.

**Fix.** After a pause of the leader's own process, a node's silence is no evidence against it.

**Tests.** `TestOutdatedReportAfterAPauseOfAllNodesEvictsNoReplica`, `TestPauseOfAllNodesEvictsNoReplica`, `TestNodeThatWasDownBeforeAPauseOfAllNodesIsNotEvicted`.

**Limit.** Each of [four reviews](../audit-0.3.0.md#further-reviews-of-placement) found more faults in the eviction rule, so it may have others.
