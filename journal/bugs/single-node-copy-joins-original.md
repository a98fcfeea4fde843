# A copy of a one-node cluster joined the original

**Found by** a model testing the store.

**Symptom.** A copy at another address, with the original in `--join`, read the original's value and wrote to its commit log.

**Cause.** `checkMove` accepted a move if any seed was a running member. A member with the node's own name proves a copy, not a move.

**Fix.** Only a member with another name confirms a move.

**Test.** `TestCopyOfASingleNodeDoesNotJoinItsOriginal`.

**Cost.** None.
