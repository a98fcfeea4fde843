# A test of the change feed failed in about one run of a hundred

**Found by** CI.

**Symptom.** In `TestIncarnationStartsWhereAnOperatorHasGivenUpWrites`, the node that should have been outdated sometimes returned current, with the write that it had missed. The operator then had nothing to accept. The store answered correctly.

**Cause.** The setup took a trim version above the write as proof that no node could replay it, but the voters keep order records for 40 s. It also stopped the node 41 ms after the cluster's start.

**Fix.** The setup lets the cluster run for a minute, and then waits until no voter has the write's order record. That wait has a deadline, and `accept-outdated` must return a range. The final assertion is unchanged.

**Why the first minute is needed.** Without it, the stopped node had never flushed, so its epoch was 0. It needed a reset and was evicted, as intended, and returned as a learner with no range for `accept-outdated`.
