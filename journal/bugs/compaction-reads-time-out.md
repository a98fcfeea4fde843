# Transactions on many fragmented items timed out before they compacted any

**Found by** a model reviewing the [compaction in separate commits](compaction-exceeds-transaction.md).

**Symptom.** Three clients each retried a transaction on 99 items that 0.2.0 had cut into about 6,000 chunks each, and on a hot item. None committed in 12 attempts, and 33 of the hot item's other writes failed.

**Cause.** Each attempt read all 600,000 chunks before its first compaction, so a timeout left no progress.

**Fix.** A call that may change fragmented items with over 150,000 chunks in total first reads and compacts about 30,000 of them in each attempt. The other calls of its group go on meanwhile. On a loaded machine the three transactions committed at their third or fourth attempt, and no write of the hot item failed (two runs).

**Test.** `TestTransactionWhoseChunksCannotBeReadAtOnceCommits`.

**Cost.** Such a call compacts items even if it is then declined, and its first attempts can still time out. In a group, the 8 MiB that one such compaction may load are not counted toward the node's 128 MiB.
