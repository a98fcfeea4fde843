# A snapshot kept the rows of an outvoted replica

**Found by** a model reading the code.

**Symptom.** One replica lacked its items, with valid checksums, and a snapshot read it. The comparison repaired the replica, but the backup lacked those items until its next routine snapshot, up to a day later.

**Cause.** The backup did not know the comparison's results.

**Fix.** Every 10 s the coordinator asks the leader for the count of outvoted spans, and starts a snapshot if it has risen.

**Test.** `TestSnapshotIsTakenAgainAfterAReplicaIsOutvoted` in `test/backup`.

**Cost.** One optional member in the coordinator's state. Until the outvoted node restarts, a change of leader can start a needless snapshot.

**Limits.** The times before the new snapshot, and on-demand backups of them, keep the wrong rows, as reads of that time could. `TestTimeBeforeAReplicaWasOutvotedRestoresEveryItem` is expected to fail: such a time restores 0 of 4 items. A fix would have to fall back to a snapshot from before the replica diverged, but a snapshot does not record which replicas it read. A node that restarts within 10 s of being outvoted can go unnoticed. `lamina backup verify` finds missing items only through their index entries.
