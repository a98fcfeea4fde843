# Accepted divergence lost new writes

Found by a model testing the store.

**Symptom.** After `lamina recover --accept-diverged-storage`, 224 of 3,753 newly acknowledged items were absent, while the status was HEALTHY.

**Cause.** A storage node that had applied lost records kept their range map, and applied later changes to it. It then owned other keys than the log nodes sent to it.

**Fix.** The record with which a sequencer takes such a node across the gap now carries the whole topology. The node drops and copies ranges to match it.

**Test.** `TestAcceptedDivergenceRestoresTheTopology`.

**Cost.** One new field in the protocol, never stored. If the lost records moved a range away from all its replicas, that range stays unavailable, and the nodes that had received it delete it.
