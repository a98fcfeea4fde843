# A copy of a cluster led its API nodes to the original

**Found by** a model reviewing [the fix for one node](bug-single-node-copy-joins-original.md), on real processes.

**Symptom.** Copies of three nodes kept the original's `--join`. An API node that named only the copies read and overwrote the original's items.

**Cause.** The other originals confirmed each copy's move. The copies then waited as clones, but named the original's voters to their clients.

**Fix.** A moved node refuses to start if a node with its name answers at its previous address. Otherwise it names no sequencer but itself, and does not record its new address, until it has registered. Meanwhile it confirms no other node's move: a first version did, so a copied node that had never voted let the copied voters start.

**Tests.** `TestCopiedNonVoterConfirmsNoOtherCopy`, `TestCopyWithTheOriginalSeedsRefusesToStart`, `TestCopyWithTheOriginalSeedsLeadsNoClientToTheOriginal`.

**Cost.** The first start after a move can take 1 s longer. A moved node that restarts before it has registered needs a running member again.

**Still open.** Such a copy takes over its name if it starts while the original node is down, and then leads its clients to the original cluster. It then cannot be told from a node that has moved. `TestCopyWithTheOriginalSeedsReplacesNoNodeOfTheOriginal` is expected to fail.
