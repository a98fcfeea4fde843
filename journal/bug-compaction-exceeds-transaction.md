# Compaction made a transaction on many large items too big

**Found by** a model reading the code, before 0.3.0 was released.

**Symptom.** A transaction that set one small attribute of 30 [fragmented items](bug-fragmented-item.md) of 400 kB was refused for taking 12 MB.

**Cause.** Each item with over 500 chunks was rewritten whole in the same transaction.

**Fix.** If a transaction does not fit, only the items with over 4,096 chunks are compacted, since their lists might not fit in a stream record. A later write compacts the others. About 25 items that are each that fragmented must still be written separately once.

**Test.** `TestTransactionOnManyFragmentedItemsCommits`. The remaining case is the expected failure `TestTransactionOnManyItemsThatMustBeCompactedCommits`.
