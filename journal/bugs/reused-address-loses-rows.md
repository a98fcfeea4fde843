# A node at a reused address lost rows

**Found by** a model testing the store.

**Symptom.** A paused node resumed after a new one had taken its address, and 143 of 4,800 keys read as absent. Clones of storage nodes made the originals exit. Storage nodes that started on unmounted volumes, and then on their real ones, left every range unavailable.

**Cause.** A node was identified only by its name and address. A slice named no recipient.

**Fix.** Slices and pulls name their recipient, directories and processes have ids, and the leader calls a node back before it counts as up. See [node identity](../node-identity.md).

**Tests.** `TestReplacementAtAReusedAddressAppliesOnlyItsOwnSlices`, `TestCloneWithTheOriginalConfigurationLeavesTheOriginalRunning`, `TestStorageNodesReturnFromUnmountedVolumes`.

**Limit.** If all replicas of a range are rebuilt on unmounted volumes, one after another, the real volumes are outdated. That loses nothing and gives no wrong answer: if all return at once, calls fail until the volumes are unmounted again (`TestOutdatedVolumesOfAllReplicasAnswerNoRead`). Refusing an empty directory would prevent it, but a replaced disk must rejoin unattended. Restarts 150 ms apart can reach this limit for some ranges, depending on the phase of placement's rounds. `TestStorageNodesReturnFromUnmountedVolumes` passed only in its own phase, and failed in 2 of 16 runs with shifts of up to 175 ms. Such a range can have one replica, on the temporary disk of the first node, because the other nodes leave the range when they restart empty. The test now follows the runbook: it runs each node that the status lists once more without its volume, and then requires every key on the real volumes.
