# A zone gains a majority of the voters while another is absent (open)

**Found by** the simulation, during the design of regions. Release 0.3.0 has it too.

**Symptom.** A zone is absent for 5 s, and another then has three of five voters. If that one fails before a voter has moved back, the two other zones elect no leader. If its disks are gone, the cluster needs a forced recovery, which can lose acknowledged writes.

**Cause.** A failed voter is replaced from any zone.

**Why it stays.** Regions have a limit instead, which costs one tolerated node failure for as long as the voter is missing. For zones that is the [more frequent case](../regions.md#safety). A limit for only five voters, and only while the nodes could meet it, was tried too. It fails `TestAnyTwoOfFiveVotersAreReplaced`, since two nodes can be a whole zone.

**What was fixed.** The manual promises the full tolerance once the status is healthy. After the zone's return, the status could be healthy before the voter had moved back, in one simulated run of four. During the absence it did not name the zone at all. A majority that the nodes' layout could avoid is now a problem of the status.

**Tests.** `TestLossOfAZoneAsAnotherReturnsElectsALeader` is an expected failure. `TestHealthyStatusHasNoZoneWithAMajorityOfVoters` and `TestAvoidableMajorityOfVotersInAZoneIsAProblem` cover the status.
