# A retry applied again if its access key rotated during the upgrade

**State.** Fixed while the old key is in the credentials file. Otherwise open.

**Found by** a model testing the store.

**Symptom.** Release 0.2.0 committed a credit under an invocation id. The SDK retried it on 0.3.0 under a new access key, and it applied again.

**Cause.** The old digest [covers the access key](key-rotation-double-charge.md), and the node computed it only for the retry's key.

**Fix.** Until the records from before the upgrade have expired, an SDK's retry is looked up under every key that has a right on its tables. A rotation removes the old key only after the clients have moved, so a retry that spans the move still finds it.

**What remains.** The old key was already removed, or the node has no credentials file. The record's key is a SHA-256 over the old access key, and its value names neither the call nor the key, so nothing can find it. Answering `OutcomeUnknown` to every retry with no record would be safe, but would fail each call that the upgrade interrupted, and each throttled one for ten minutes. A first attempt that is delayed across both the rotation and the upgrade is looked up only under its own key, since every write would otherwise pay the cost below.

**Tests.** `TestRetriesOfEarlierReleasesReplayUnderAnotherAccessKey`, on the rows of 0.1.0 and 0.2.0. `TestRetryOfAnEarlierReleaseReplaysAfterItsAccessKeyIsRemoved` is expected to fail.

**Cost.** For 44 to 88 minutes after the upgrade, a retry with only an invocation id reads two more store keys for each such access key. A forwarded write carries those digests. With 1,000 such keys, a reviewer measured 15 times the store CPU for a retry. Admission control does not charge these reads, because it would then throttle the retries that the upgrade has caused.
