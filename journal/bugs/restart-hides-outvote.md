# A node's restart hid an outvoted replica from the backup

**Found by** a model reviewing [the snapshot after an outvote](snapshot-of-outvoted-replica.md).

**Symptom.** No new snapshot followed an outvote if a node that had been outvoted earlier restarted in the same 10 s.

**Cause.** The coordinator compared the sum of the nodes' counts, and a restart resets a node's count.

**Fix.** It stores the count of each node, and starts a snapshot for any new count above 0.

**Test.** `TestRestartOfAnOutvotedNodeHidesNoLaterOutvote` in `test/backup`.

**Limits.** A node that restarts within 10 s of its own outvote can go unnoticed. That matters only for a snapshot whose pages were not confirmed. Until an outvoted node restarts, a change of leader can start a needless snapshot.
