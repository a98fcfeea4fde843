# A copy of a cluster led its API nodes to the original

**Found by** a model reviewing [the fix for one node](single-node-copy-joins-original.md), on real processes.

**Symptom.** Copies of three nodes kept the original's `--join`. An API node that named only the copies read and overwrote the original's items.

**Cause.** The other originals confirmed each copy's move. The copies then waited as clones, but named the original's voters to their clients.

**Fix.** A member's [address changes only by a command](../cluster-copies.md#addresses-change-only-by-a-command).

**Tests.** `TestCopyWithTheOriginalSeedsReplacesNoNodeOfTheOriginal`, `TestCopyWithTheOriginalSeedsLeadsNoClientToTheOriginal`, `TestCopyWithANewAddressRefusesToStartBesideItsOriginal`, `TestNodeChangesItsAddressOnlyByACommand`.

**Earlier fixes, in 0.3.0.** Each inferred whether a directory had been moved or copied.

| Fix | What it missed |
|---|---|
| A moved node refuses to start while its previous address answers, and names no sequencer but itself until it has registered | A copied node that had never voted confirmed the other copies' moves |
| It confirms no move until then | A copy took over its name while the original was down |
| A directory has a generation, which rises at each start and once a minute. A moved node with a lower one than the topology exits | After `lamina relocate` the directory counted from 1, so a node that corrected a wrong address was refused |
| The generation stays 0 until the node has registered | A node that stopped within a minute of the copy, one whose reports were lost with the leader, and copies of earlier releases. An outdated copy could also vote while the original had no leader |

No inference can close the first of those: the copy has the bytes of a node that has moved. An inode would not do, since a volume's snapshot keeps it, and a move by `rsync` does not.
