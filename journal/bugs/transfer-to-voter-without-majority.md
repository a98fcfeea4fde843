# The leader transferred its role to a voter that could not win

Found by a model testing [the choice of the leader](../leader-choice.md), before its release. No write is lost.

**Symptom.** One of five voters was cut off from the three other followers, and the other four voters from four log nodes. In simulation the term rose by 6 in 70 s, and writes stalled for up to 270 ms.

**Cause.** That voter reached the most nodes, so it ranked first. Its campaign deposed the leader, but got only two votes. The next leader tried again 30 s later.

**Fix.** A voter also reports whether a majority of the voters answers it. Otherwise it is no candidate.

**Test.** `TestLeaderDoesNotTransferToAVoterThatReachesNoMajority`.
