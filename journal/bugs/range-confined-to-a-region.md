# A range kept the replica of a lost region

Found by `TestLossOfARegion`, before any release. No write was lost.

**Symptom.** After a region's replacement, one lost node was never drained, and the commit log was not trimmed.

**Cause.** A range had two replicas in one region, and was moving one of them within it when its third replica was lost. It then had three current replicas, so nothing was rebuilt. The lost one was not removed either, since that would leave all replicas in one region.

**Fix.** Such a range gets a learner in another region (`planReplicaOutside`). `TestRangeIsNeverConfinedToOneRegion` covers it.
