# The status allows a region's loss while the other two are cut apart

**Found by** a model testing regions. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** The status is healthy and allows the loss of a region, although the two others cannot reach each other.

**Cause:** describeRegionLoss (internal/store/placement/domains.go) counts the voters and log nodes that the leader reaches. Each voter measures how many nodes it reaches (internal/store/sequencer/succession.go), but only the choice of the leader uses that. That choice also moves the leader into the one region that reaches both others, so a cut between any two regions ends in this state.

**Test:** [`leads/status_ignores_cut_between_other_regions.py`](../../test/known-issues/leads/status_ignores_cut_between_other_regions.py) is expected to fail.
