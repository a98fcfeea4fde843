# After a forced recovery with a lost batch, the status only advised waiting

Found by a model testing the store.

**Symptom.** Three nodes failed under load and two disks were lost. After `lamina recover` every range stayed unavailable. The status said to wait and read the node's log, which had no warning.

**Cause.** Storage reported a batch that no holder has only as its state. The status assumed that other replicas would rebuild the node, but they were empty.

**Fix.** Storage logs the batch once. While ranges are unavailable and every node reports, the action for such a node names `--accept-diverged-storage`, and the runbook has the steps. In two runs they gave a healthy cluster. In one, `lamina verify` then found 8 problems with chunks, which skipped batches can cause.

**Tests.** `TestLostBatchIsLoggedAndTheStatusNamesTheSecondRecovery` and `TestStatusNamesTheSecondRecoveryIfEveryReplicaHasDiverged`.

**Cost.** None. Placement does not know whether a recovery took place, so the action states that condition.
