# A returning zone overloaded the log nodes

**Found by** a model testing the store.

**Symptom.** At 550,000 calls a second, 1.5 million calls failed when a zone returned after 39 s. Most calls also failed after a crash of all nodes.

**Cause.** A pull decoded a whole batch for one node's slice. Pulls were not paced, and each late one was repeated on the next holder.

**Fix.** Pulls are paced, and a returning node copies the missed changes from the other replicas, under a budget. See [catch-up](../catch-up.md).

**Tests.** `TestSlowHoldersGetFewDuplicatePulls`, and in the full fault set `TestLeaderZoneThatFailsAndReturnsFailsNoSDKCall` and `TestNoSDKCallFailsOnceCommitsResumeAfterACrashOfAllNodes`.

**Limit.** In one [run at full size](../../docs/performance.md#many-machines) no call failed, but p99 was 1.3 s at the zone's return.

**Checked again** with 23 nodes on three cores of a busy machine, at 1% of the peak's bytes. In two returns of a zone after 39 s, no call failed and the cluster was current in 9 s. In four crashes of all nodes it was current in 6 to 13 s. Calls failed in three of them, but none that started 5 s or more after the restart. In the one of those that was timed, the last failed call started 3.5 s before commits resumed.
