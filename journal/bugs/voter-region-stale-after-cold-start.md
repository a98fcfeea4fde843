# A voter's region was stale after a cold start

Found by a model testing regions, on real processes.

**Symptom.** A cluster got `--region` in a restart of all its nodes, as the upgrade from 0.3.0 requires. Its commits then needed no copy outside the leader's region. After that region's loss no range was readable, although the status had allowed the loss.

**Cause.** A voter's region was stored twice: in the topology, and in its member of the Raft configuration. A cold start keeps the former member, whose region stayed empty. The append gate took that for another region than the batch's home, and let the record pass.

**Fix.** The member has no region any more, and the sequencer reads all regions from the applied topology. The gate treats an unknown region as neither inside nor outside another, and so does a node whose `--region` contradicts the topology. `lamina regions` also waits for a draining node with no region, whose replicas would have counted as a region of their own. A stored configuration's regions are ignored, so an affected cluster is safe from its first start.

**Cost.** Searches of the topology's nodes by name, for each append and commit offer.

**Tests.** `TestRecordWithoutASecondCopyIsLostAfterRegionsWereSetInAFullRestart`, `TestFollowerWaitsForABatchWhoseHomeRegionIsUnknown`, `TestRegionsAreRefusedWhileADrainingNodeHasNone`.
