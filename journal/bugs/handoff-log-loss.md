# One lost disk took every range beside two intact replicas

**Found by** a model testing the store.

**Symptom.** Two replicas were absent and another node lost its disk. Every range could be lost, although the absent disks were intact.

**Cause.** The writes that absent replicas had missed depended on the node that kept their handoff logs. A replica also counted as current before its replay was flushed.

**Fix.** No handoff log is written. The commit log is trimmed only once two replicas have flushed, and a returning node [copies the changes](../catch-up.md) from them. `lamina accept-outdated` covers a third failure.

**Tests.** `TestAbsentReplicasDependOnNoOtherStorageNode`, `TestTrimmingLeavesEachWriteOnTwoDisks`, `TestReplicaCountsAsCurrentOnlyOnceItsReplayIsFlushed`.

**Cost.** A range with fewer than two current replicas keeps the commit log. Writes are refused once that fills the disks.
