# The fraud-check example exited although it had missed nothing

**Found by** a model reviewing [an unreleased fix](fraudcheck-misses-expired-stream.md).

**Symptom.** `payments` was deleted and created again without a stream. When one was enabled over a minute after the old one's expiry, a consumer that had never stopped exited with "payments may have no verdict".

**Cause.** After its own stream had expired, the consumer counted a check only if the table still had that stream's label.

**Fix.** A listing counts too if it follows the last counted one by less than a minute, since no stream can start and expire in that time.

**Test.** None now: the example has moved to the [feed](../transaction-feed.md), and stops at the end of any stream.
