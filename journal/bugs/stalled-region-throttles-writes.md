# Beside a witness, a partly cut off region throttled the healthy one

Found by a model testing regions, on real processes.

**Symptom.** In the layout 2, 2, 0, one region reached only the leader. About 75% of the other's writes got `ThrottlingException`, although the region's complete loss costs none.

**Cause.** Its replicas reported, but could not pull their batches. Admission control ignores one of four replicas, so it shed commits for a lag that no throttling shortens.

**Fix.** In a layout with over three replicas, one that has applied nothing for 2 s, and has no compaction backlog, counts as failed if the others can release the log. A replica that is only slow still throttles commits, so that it can catch up.

**Cost.** The log grows at the full write rate meanwhile, as after the region's loss. The first seconds of the partition are still throttled.

**Test.** `TestStalledReplicasThrottleCommitsOnlyIfTheOthersCannotTrim`.
