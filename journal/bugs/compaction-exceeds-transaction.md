# Compaction made a transaction on many large items too big

**Found by** a model reading the code, before 0.3.0 was released.

**Symptom.** A transaction that set one small attribute of 30 [fragmented items](fragmented-item.md) of 400 kB was refused for taking 12 MB.

**Cause.** Each item with over 500 chunks was rewritten whole in the same transaction.

**Fix.** If a transaction does not fit, only the items with over 4,096 chunks are compacted, since their lists might not fit in a stream record. A later write compacts the others.

That left a transaction on about 25 items above 4,096 chunks refused. Such a call now first compacts its items in separate commits, and then runs again. Those commits change no attribute and have no stream record or token, so an unknown outcome of one is no doubt about the call.

**Tests.** `TestTransactionOnManyFragmentedItemsCommits`, and `compaction_test.go` in `internal/table`.

**Cost.** Such a call reads its items once more for each 10 MB that it compacts. If it times out, its retry continues from the items that are left. On real processes with 100 items of 400 kB that 0.2.0 had fragmented, the first attempt got `ServiceUnavailable` after 5 s, and the second committed in 3.7 s (one run, on a busy machine).
