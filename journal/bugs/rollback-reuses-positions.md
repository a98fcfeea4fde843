# Cursors and checkpoints skipped records on a copy of the data directories

**Found by** models testing the documented limits and the operator's tools.

**Symptom.** After a start from older copies of all data directories, a feed cursor, an iterator and a shard checkpoint each skipped 20 of 25 new payments with no error. A relocated copy accepted the original's later cursors.

**Cause.** Versions stand still without a leader, so the copy issues the original's versions again, and no command records that.

**Fix.** The sequencer lists its restarts: each first record of a leader that follows a pause of a second, with its time. The copy has one that the original lacks.

| Position | Check |
|---|---|
| Feed cursor | It has the time of the last restart before its position. The error names the last version that both histories have |
| Iterator | It has its time of issue, and expires if a later restart began below its version |
| Shard checkpoint | After a restart, a record's number must name a row of the shard. The error names the shard's first restart, which omits nothing but can repeat records |

**Alternative.** A jump of the versions by the pause would also expose plain sequence numbers. It was not built: versions are store time, so each long outage would look like a lag to the backup and to the log's trimming.

**Cost.** After a restart a cursor has 16 more characters, which an earlier `lamina feed` cannot read. The feed repeats the calls that it had planned beyond a restart. The Raft log has a new kind of clock reading, which raises the data directory's version to 5, and the sequencer's snapshot up to 256 restarts.

**Test.** `TestOnlyPositionsOfTheAbandonedHistoryAreRefusedAfterARollback` and `TestFollowerReadsABacklogAcrossRestarts`.

**Still open.**

- The feed accepts a plain sequence number of the abandoned history, and a shard accepts an export's. `TestFeedRefusesASequenceNumberOfTheAbandonedHistory` is expected to fail.
- A shard that a consumer finished in the abandoned history is open again, so that consumer misses its new records. It gets only `ResourceNotFoundException` for the child.
- A restart is not recorded while the cluster time is ahead of the clocks.
- If a relocated copy restarts both before and after the original does, the error can name a later position than the copy's start.
