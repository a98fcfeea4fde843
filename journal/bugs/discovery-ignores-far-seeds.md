# A node did not find voters in other regions

Found by the random simulation on three regions, before any release. No write was lost.

**Symptom.** The only store node of a region never joined after a change of its address.

**Cause.** The search for voters ended 20 ms after the first answer, so that a dead seed would not delay it. The first answer was the node's own, and every other took longer.

**Fix.** A late answer counts in the next search. `TestNodeAtANewAddressFindsVotersInOtherRegions` covers it.
