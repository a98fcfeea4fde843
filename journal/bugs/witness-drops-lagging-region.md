# Beside a witness, a lagging region lost its intact replicas

Found by a model testing regions, on real processes.

**Symptom.** In the layout 2, 2, 0, one region reached only the leader. After the rebuild delay both of its replicas were removed, and the log was trimmed at 180 KiB. The other region's loss then lost the data.

**Cause.** A running replica that could not catch up was removed if two others were current, wherever those were. With all replicas in one region, trimming no longer waited for a second. A model test showed the same mistake in the choice of a surplus replica: of a region's two absent ones, it could remove the only one that the log could still restore.

**Fix.** Such a replica is removed only if the remaining ones may release the log: they are in two failure domains, or the log is over its budget. A surplus replica that lacks trimmed writes goes before one that does not.

**Cost.** The log grows to its budget while a whole region or zone is stuck, as it does while one is down.

**Tests.** `TestStalledRegionKeepsItsReplicasAndTheLogBesideAWitness`, `TestSurplusReplicaIsNotTheLastIntactOneOfItsRegion`.
