# A restore could not resume while its first node was down

**Found by** a model testing the store.

**Symptom.** An interrupted `lamina restore` failed after 30 s if the first node in `--join` was down, although the cluster served.

**Cause.** Initialization asked the nodes in order, and waited for each.

**Fix.** It asks all at once, and stops as soon as one reports a cluster.

**Test.** `TestExistingClusterIsRecognizedWhileItsFirstNodeIsDown`.
