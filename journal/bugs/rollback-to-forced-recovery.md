# A directory rolled back to its forced recovery started a second group

**Found by** a model testing the store, in an earlier release.

**Symptom.** A copy of a directory that was made just after `lamina recover` was restored later. If that node could not reach the running group, it elected itself.

**Cause.** The recovery makes the node the only voter, and the copy has the same bytes as a recovery that has not started yet. Only another node can tell them apart.

**Fix.** The rule of the bootstrap now covers the recovery. The state names the former voters, the node votes alone only once all of them answer, and its second voter must be one of them. That voter keeps a later log, so a rolled-back directory finds it or waits. As in any cold start, this assumes one faulty disk: it fails if every former voter with a later log has been erased as well.

An expiry of the recovery would only have shortened the exposure. Any spare node as the second voter would not do, since a spare can be in the rolled-back node's partition.

**Tests.** `TestNodeRolledBackToItsRecoveryDoesNotElectItself`, `TestSecondVoterAfterARecoveryIsAFormerVoter`.

**Cost.** A recovery needs a running node, which may be empty, under the name of each lost voter. The sequencer's snapshot has one more field. A recovery made by an earlier release names no former voters, and is not covered.
