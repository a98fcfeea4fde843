# A replica that kept falling behind was never replaced

**Found by** a model testing the store.

**Symptom.** A storage node with a degraded link fast-forwarded 11 times in 200 s. Its ranges kept two current replicas beside a spare node. No release had this fault.

**Cause.** Each fast-forward set the node's versions to the present, which ended its absence, and each copied page restarted the copy timeout.

**Fix.** Placement counts how often the trim version passes a node while it lacks a range. From the second time, once the rebuild delay has passed, the node counts as stalled and its incomplete replicas are rebuilt elsewhere. They are removed only after that.

**Test.** `TestReplicaThatFastForwardsRepeatedlyIsReplaced`.
