# A directory rolled back to its forced recovery starts a second group (open)

**Found by** a model testing the store, in an earlier release.

**Symptom.** A copy of a directory that was made just after `lamina recover` is restored later. If that node cannot reach the running group, it elects itself.

**Cause.** The recovery makes the node the only voter, and the copy has the same bytes as a recovery that has not started yet.

**Why it stays.** No fix was implemented. An expiry of the recovery would only shorten the exposure. Waiting for a second voter would block the recovery of a sole survivor, and a spare node in the same partition would still provide one.

**Test.** `TestNodeRolledBackToItsRecoveryDoesNotElectItself` is an expected failure.
