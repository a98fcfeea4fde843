# An API node with only a copy's addresses wrote to the original

**Found by** a model testing the manual's warnings.

**Symptom.** Copied nodes ran with the original's `--advertise` and `--join`, or after `lamina set-address` while an original node restarted. An API node that joined them wrote to the original cluster.

**Cause.** A copy has the original's group id. A node named its voters to every caller, even while the leader refused it. After `set-address`, a start was refused only while the original answered.

**Fix.** A client ignores the voters that a node names, unless it has dialed that node's advertised address or a leader has accepted the node. A directory also records the epoch of its last registration. After `set-address`, the node refuses to start if the leader knows a later one under its name. `--allow-outdated` permits that for an old snapshot.

**What remains.** A copy after `set-address` still counts as a move if the original is down and has not restarted since the copy, or if no leader answers: it cannot be told from one. So does a directory that has last run on an earlier release.

**Cost.** One synced write at each start. The first start after `set-address` waits up to 2 s if there is no leader.

**Tests.** `TestCopyWithTheOriginalConfigurationLeadsNoClientToTheOriginal`, `TestMovedDirectoryReplacesItsNodeUnlessThatHasRunSince`.
