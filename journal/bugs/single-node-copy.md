# A copy of a one-node cluster reached the original

Found by a model testing the store.

**Symptom.** The copy started at another address, read the original's values, and committed to the original's log.

**Cause.** The check for a copied directory allowed any move if the state named no other node. That state still sent clients to the node's former address.

**Fix.** A cluster's only node is checked as any other.

**Test.** `TestCopyOfASingleNodeStartsOnlyAfterRelocation`.

**Cost.** Such a node needs `lamina relocate` to change its address.
