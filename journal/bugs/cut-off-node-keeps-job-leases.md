# A node that could not read one range kept its jobs

Found by a model testing the store.

**Symptom.** One of two API nodes was cut off from three of nine store nodes. After 91 s none of 1,000 expired items had been deleted, a new index was still `CREATING`, and the status was healthy.

**Cause.** A read of unreachable replicas is retried until its context ends, and a job's context had no deadline. The renewals of its lease succeeded, because the job's row was in another range.

**Fix.** A read of any job fails after 15 s, as an error of the store, which counts against no limit of the job. The node releases the job, and lets the others poll first. The maintenance coordinator releases its lease too, but the runs of its tasks continue, so a long one completes even while no node can read the range. In two runs of the same partition, both jobs ended after 13 and 33 s.

**Tests.** `TestCoordinatorPassesFromANodeThatCannotReadARange`, `TestBackfillPassesFromANodeThatCannotReadItsTable`, `TestJobOutlastsAnUnreadableRangeAndPassesToANodeThatReadsIt` and `TestLongTaskCompletesWhileNoNodeCanReadARange`.

**Cost.** While no node can read a range that a periodic task needs, the coordinator's lease moves after each timeout. No task starts for a few seconds each time, and a slightly overloaded stream shard may not split. The cut-off node still claims jobs, and delays each by 15 s, or a sweep by up to 30 s.
