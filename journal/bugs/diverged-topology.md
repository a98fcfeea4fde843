# Accepted divergence lost new writes

Found by a model testing the store.

**Symptom.** After `lamina recover --accept-diverged-storage`, 224 of 3,753 newly acknowledged items were absent, while the status was HEALTHY.

**Cause.** A storage node that had applied lost records kept their range map, and applied later changes to it. It then owned other keys than the log nodes sent to it.

**Fix.** The record with which a sequencer takes such a node across the gap now carries the whole topology. The node drops and copies ranges to match it.

The first version of that fix deleted the last copies of keys that the lost records had moved away from all their replicas. A node now keeps the rows that it gives up at the gap. Such keys are unavailable until `lamina accept-outdated` assigns them to it again. That is not automatic, because it gives up any write to them since the recovery.

**Tests.** `TestAcceptedDivergenceRestoresTheTopology`, `TestRangesThatLostRecordsMovedFromAllReplicasCanBeAccepted`.

**Cost.** Two new fields in the protocol, and one in storage's state. Kept rows that no range needs take disk space until the node gets their keys again.
