# A cold start in regions deadlocked if the seeds had other names

**Found** by a model testing the [guard against copies](copy-leads-api-nodes-to-original.md), before its release. The log nodes had moved, and `--join` named the voters by host names that they did not advertise. No write committed after a full restart.

**Cause.** The guard ignored a seed that was dialed under another name until a leader had accepted it. But the pending record needed the log nodes' new addresses before any node could join, and they announce those only once a seed has given them a topology.

**Fix.** Such a seed also counts if the same process answers at its advertised address. A copy's advertised address leads to the original, or to nothing.

**Cost.** One more call to each such seed, until it has joined.

**Test.** `TestSeedThatHasNotJoinedCountsUnderAnotherNameButNotAsACopy` in `internal/store/locator`.
