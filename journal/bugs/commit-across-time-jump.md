# A write could commit long after the time in its stream record

**Found by** a model reviewing the [export's boundary](../export-boundary.md), before its release.

**Effect.** A record has the time of its evaluation. For a second without a stored boundary, `AT_TIMESTAMP` started one transaction lifetime earlier, and so missed a write whose commit was later than that in cluster time. An export at that second lacked it too.

**Cause.** The lifetime is 5 s of versions. A step of over 2 s already aborted the transactions in flight, but the time had two other ways to gain on the versions:

- Versions pause without a leader, and a new leader accepted reads at the last version of its predecessor. In the simulation such a write committed 60 s after its read.
- A step of up to 2 s aborted nothing, and each round can make one.

**Fix.** A leader's first record, and a forward step of over 0.1 s, abort the earlier reads. A commit is then at most `kv.MaxCommitDelay`, 6 s, after its read, and the iterator starts that much earlier. A change of the leader already aborted every read before the last record.

**What remains.** Releases up to 0.3.0 had no such rule and stored no boundary. Their records can be missed until they are trimmed. Such a record has no commit time, and nothing bounds its delay, so only an iterator that starts at the oldest record would be complete. That would repeat up to the whole retention for every caller.

**Tests.** `TestNoTransactionCommitsAcrossAnOutage` and `TestNoTransactionCommitsAcrossASmallForwardStep` in `internal/store/sequencer`. `TestIteratorMissesNoWriteThatAnEarlierReleaseCommittedAcrossAJump` in `test/backup` is expected to fail.

**The search in a shard** still assumed 5 s of disorder. With clocks that gained 9.5% and a commit that took 4.85 s, an iterator skipped all 16 later writes that committed before it. The search now allows for `kv.MaxCommitDelay` (`TestAtTimestampSkipsNoRecordBeforeACommitAcrossSmallSteps`).
