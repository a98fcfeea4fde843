# A voter near the lag limit was replaced and promoted in turns

Found by a model testing the replacement of slow voters.

**Symptom.** Disk writes of 470 ms on a preferred voter caused 8 promotions in 45 s.

**Cause.** Replacement and promotion had the same limit of 500 ms.

**Fix.** A node that has timed out is promoted only once it holds an entry 250 ms after its commit, unless a voter is missing.

**Cost.** A node that stays between the limits does not return during that leader's term.

**Test.** `TestReplacedVoterDoesNotReturnJustBelowTheLagLimit`.
