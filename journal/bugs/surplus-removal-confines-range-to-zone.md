# The removal of a surplus replica left a range wholly in one zone

Found by a model fixing the report of an [only copy](only-copy-in-one-domain-unreported.md).

**Symptom.** Without regions, while the other zones' storage was down, a range was rebuilt in the remaining zone and lost its absent replicas. The log was then trimmed before its budget, so the loss of that zone would have lost acknowledged writes.

**Cause.** Only regions refused a set of replicas in one failure domain.

**Fix.** Absent replicas outside the zone stay while the log can restore one. They leave once another zone has a current replica, they are drained, or a full log is trimmed past them. A running node that drains or lacks space still gives its replicas away, to one zone if no other has a node.

**Cost.** The log is kept up to its budget. Such a range has more than three replicas meanwhile, so it counts as moving and does not split.

**Test.** `TestSurplusReplicaIsNotTheLastIntactOneOutsideAZone`.
