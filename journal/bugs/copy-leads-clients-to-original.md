# A copy of a cluster led its API nodes to the original

**Found by** a model reviewing [the fix for one node](single-node-copy-joins-original.md), on real processes.

**Symptom.** Copies of three nodes kept the original's `--join`. An API node that named only the copies read and overwrote the original's items.

**Cause.** The other originals confirmed each copy's move. The copies then waited as clones, but named the original's voters to their clients.

**Fix.** A moved node refuses to start if a node with its name answers at its previous address. Otherwise it names no sequencer but itself, and does not record its new address, until it has registered. Meanwhile it confirms no other node's move: a first version did, so a copied node that had never voted let the copied voters start.

**Tests.** `TestCopiedNonVoterConfirmsNoOtherCopy`, `TestCopyWithTheOriginalSeedsRefusesToStart`, `TestCopyWithTheOriginalSeedsLeadsNoClientToTheOriginal`.

**Cost.** The first start after a move can take 1 s longer. A moved node that restarts before it has registered needs a running member again.

**A node that is down.** Such a copy also took over its name if the original node was down, so a copy that its supervisor kept restarting would do so at the original's next outage. A directory now has a generation, which rises at each start and once a minute. The topology records it at registration and when the node goes down, and a moved node with a lower one exits. `TestOutdatedCopyReplacesNoNodeOfTheOriginal` covers it. It costs one small synced write a minute and two optional fields in the protocol. An older snapshot of a node's volume joins at a new address only after its `addresses.json` is deleted, as the error says.

**A regression of that fix**, found by a model testing it. `lamina relocate`, or the deletion of `addresses.json`, made a directory count from 1 while the topology kept the old generation. A node whose first start then had a wrong address was refused as outdated after the correction. The generation now stays 0, which is never refused, until the node has registered. `TestDirectoryWithoutGenerationJoinsAfterAWrongAddress` covers both. Carrying the generation over would not do: a deleted file has none, and the copied topology can be later than a node's copy.

**Still open.** The copy replaces a node that is down if the topology has no later generation:

- The node has not started since the copy, and stopped within a minute of it. The copy then has the bytes of a node that has moved, so only a command for every move could refuse it. An inode would not do: a volume's snapshot keeps it, and a move by `rsync` does not.
- The node has not started since the copy, and its reports were lost with the leader. Recording each generation in the topology would make every replica flush.
- The copy was made under 0.2.0 or earlier.

An outdated copy that starts while the original has no leader can also vote, and lead clients there, before it exits. `TestCopyWithTheOriginalSeedsReplacesNoNodeOfTheOriginal` is expected to fail.
