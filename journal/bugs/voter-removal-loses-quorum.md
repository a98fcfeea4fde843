# Removing a down voter left the cluster with no leader

**Found by** a model testing the store.

**Symptom.** One of three nodes was down for 8 s, and then another lost its disk. With all three running, no leader was elected. 0.1.0 had recovered.

**Cause.** 0.2.0 removed the down voter without a replacement. The other two had no majority once one lost its disk.

**Fix.** Voter removal is deleted. A failed voter stays a voter until it is replaced.

**Test.** `TestLostDiskAfterAVoterRemovalNeedsNoForcedRecovery`.

**Cost.** The [stall that the removal avoided](restart-beside-a-down-voter.md) is back, and is open.
