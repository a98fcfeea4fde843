# A cluster that was converted to regions tolerates no further voter

**Found by** a model testing regions. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** After a region's loss, a cluster that was converted from three nodes tolerates no further voter, although the runbook says one.

**Cause:** the count of voters stays three, and a region may have one of them (internal/store/wire/domains.go), so the lost voter is never replaced. No command raises the count.

**Test:** [`leads/converted_cluster_tolerates_no_further_voter.py`](../../test/known-issues/leads/converted_cluster_tolerates_no_further_voter.py) is expected to fail.
