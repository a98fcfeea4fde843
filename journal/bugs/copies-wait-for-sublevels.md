# Range copies waited for a compaction that never started

**Found by** the simulation, in [seed 2206](../audit-0.2.0.md#results). A model testing the store found the cause.

**Symptom.** About one run in 15 never promoted a learner. Rebuilds stalled, and commits could be refused.

**Cause.** Copies and commits were gated by the count of level-0 sublevels, but Pebble compacts by overlap depth. Placement never replaced a learner that made no progress.

**Fix.** The [backlog](../damage-repair.md#the-backlog) is the overlap depth. A stalled learner is replaced if another node can take its range.

**Tests.** `TestRolledBackNodeWithManySublevelsIsPromoted`, `TestRebuildEndsOnNodesWithManySublevels`, `TestSublevelsThatPebbleDoesNotCompactStopNoCommit`, `TestLearnerThatMakesNoProgressIsReplaced`.
