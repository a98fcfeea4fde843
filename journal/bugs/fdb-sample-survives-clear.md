# On FoundationDB, a clock sample survived a clear and delayed Time to Live

Found by a model testing the store.

**Symptom.** The key space was cleared under running API nodes. A node that then started with another hostname expired items late, by the downtime.

**Cause.** A node can commit one more sample before it [notices the clear](fdb-restore-under-running-nodes.md). Store time restarts, so that sample had a negative age and counted as live.

**Fix.** A sample whose store time is after the reader's is deleted, and such a published time is ignored. The late commit itself remains: a conflict on the clock's key would also abort samples at ordinary clock steps.

**Test.** `TestSamplesFromBeforeClearAreDiscarded`.
