# A drain or a change of roles stopped the service

**Found by** a model testing the store.

**Symptom.** With one of four nodes down, an accepted drain of another stopped every write. Nine nodes that restarted together with one role each left 33 of 49 ranges without a replica.

**Cause.** A drain counted the remaining nodes, whether they ran and wherever they were. Registration accepted any roles, whatever the node held.

**Fix.** A log node starts to drain only if the other live ones can hold a batch, by the rule that the leader applies to commits. Until then the command retries, and at its timeout names the nodes. A node that registers without its log or storage role keeps it unless the other copies are intact and enough nodes have the role. Refusing to start would have turned the same mistake into an outage.

**Tests.** `TestDrainWaitsWhileWritesDependOnTheNode` and `TestNodesKeepTheRolesThatTheClusterDependsOn`.

**Cost.** Roles are dropped one node at a time. The response to a registration has changed.
