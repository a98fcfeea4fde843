# The replacement of a slow voter gave one zone a majority

Found by a model testing the replacement of slow voters.

**Symptom.** With nodes in zones a, b, c and a, a slow disk in c made the voters a, a and b. The loss of zone a then stopped the cluster.

**Cause.** A voter that was behind counted as failed, and zones have no limit for the replacement of a failed voter.

**Fix.** A voter that is only behind still votes, so it is replaced only if no failure domain gains a majority.

**Cost.** Without such a spare node the slow voter stays, and commits are slow after one more loss.

**Test.** `TestSlowVoterStaysIfItsReplacementGivesAZoneTheMajority`.
