# Two wrong clocks of five set the cluster time

**Found by** a model testing the manual's caveats.

**How it showed.** One region's clocks were 2 h ahead. After a restart of the leader, or a pause of two other voters, the cluster adopted them. Items expired, and writes were refused.

**Cause.** The leader took the median of the voters that answered, and two of three decided.

**Fix.** Of the samples that can be the median of all voters, the leader takes the one nearest to its present estimate. So a step needs a majority of all voters.

**Cost.** While only a bare majority answers, one clock that has not moved holds a correction back.

**Test.** `TestStepNeedsAMajorityOfAllVoters` in `internal/store/sequencer`.
