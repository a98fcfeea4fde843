# A voter that was slow, full or could not connect was not replaced

Found by models testing the core.

**Symptom.** Beside spare nodes, one more loss stopped the cluster, or its election took 22 s, in four cases: a voter with a slow disk, a voter that could open no connection, two voters with full disks, and a slow learner that kept a restarted voter from rejoining.

**Cause.** Only silence towards probes made a voter replaceable. A learner kept the only learner's position while it acknowledged anything at all, and two full nodes took turns in it.

**Fix.** A voter, the leader included, is replaceable once it has for 5 s lacked the entries that were committed 500 ms earlier. A majority has those, so a uniform overload evicts nobody. A learner must gain on the commit index, and must pass the same check unless a voter is missing. A node that has failed either way is tried only when no other node helps, and yields as a learner at once.

**Cost.** Each faulty learner's first attempt in a term can still delay other changes by 10 s, so two full voters took 21 s to replace.

**Limit.** Without a suitable spare node a slow voter stays, the status does not report it, and it still delays an election.

**Test.** `TestVoterThatAnswersOnlyProbesIsReplaced`, `TestSlowLearnerDoesNotBlockARestartedVoter`, `TestTwoStalledLearnersDoNotExcludeTheSpareNodes`, `TestReplacedVoterReturnsOnceItsDiskIsFast` and `TestUniformlySlowVotersAreNotReplaced`.
