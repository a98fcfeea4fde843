# 1 GiB of order records forced a trim beside a witness

Found by a model testing the manual's caveats, on real processes.

**Symptom.** With one full region cut off, three minutes of adds to hot items trimmed a commit log of 20 MiB, on disks of 60 GiB. The other region's loss then lost every write since the cut. The manual names only half of the disk as that limit.

**Cause.** Voters kept every untrimmed order record in memory. To protect it, placement trimmed on one region's or zone's flushes at 1 GiB of records.

**Fix.** Beyond 256 MiB, a voter keeps the records that are older than 40 s only in its Raft log on disk. It reads blocks of 2 MiB in the background for returning voters and storage nodes. A start and a forced recovery stream the log, and the latter stays atomic through staged frames. The order records now count towards their voter's disk budget, which is the only trigger of such a trim.

**Rejected.** Refusing writes at the memory limit would stop the cluster minutes after one region's loss. A separate archive of old records would have needed its own replication, which the Raft log already has.

**Cost.** A voter reads its log twice when it starts. During a long absence that log can reach half of its disk, so its start, and the catch-up of a new or returning voter, take time in proportion. With 2.4 GiB of records and all nodes on three cores, a voter took 1.1 GiB of memory and about 7 s to start. Reads resumed 47 s after the second region's loss, with every payment. Its segments are deleted 32 at a time. Up to 32 cached blocks stay in memory until the trim. A forced recovery needs space for a copy of it, and one more after each interruption. Only one of over 2 MiB writes staged frames. An earlier release reads a completed one, but takes an interrupted one for corruption.

**Tests.** `TestLogIsKeptBesideAWitnessUntilItIsFull`, `TestReturningVoterGetsTheRecordsThatLeftTheMemory`, `TestForcedRecoveryKeepsTheRecordsThatLeftTheMemory`, `TestVoterWithADamagedBlockIsRefilledByTheOthers`, and those of `raftlog/read_test.go`.
