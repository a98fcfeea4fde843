# A region is lost as another restarts (open)

**Found by** the simulation, before any release.

**Symptom.** One region's voters restart. Another region is destroyed before they vote again, which takes about 1 s. The cluster then has no leader. Nothing is lost, and the status does not allow the loss during that time.

**Cause.** A restarted voter is admitted by a leader, or by a cold start, which needs answers from four of five voters. Only three remain. This is [a restart beside a down voter](restart-beside-a-down-voter.md), and stays for the same reason.

**Remedy.** An empty node with the name and address of a lost voter gives the fourth answer. Unlike a forced recovery, that loses nothing, because a majority still has its disks.

**Test.** `TestLossOfARegionAsAnotherRestartsElectsALeader` is an expected failure, and then checks the remedy.
