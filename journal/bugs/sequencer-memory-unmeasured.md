# The sequencer's memory was unmeasured while a storage node is down

**Found by** a model [auditing the store](../audit.md).

**Symptom.** The voters kept every order record until all replicas had flushed it, so their memory grew with the write rate for the whole rebuild delay.

**Fix.** None was needed: [trimming](../../docs/design/catch-up.md#trimming) now passes one absent replica, and writes are refused once the records for two take 2 GiB.

**Measured** on nine processes of a busy machine, at 900 to 5,600 commits a second. The heap is the leader's, after a collection.

| Storage nodes down | Records | Heap |
|---|---|---|
| None | 15,700 | 301 MiB |
| One, for 160 s | 10,900 to 18,200 | 297 to 306 MiB |
| Two, after 120 s | 52,000 | 324 MiB |
| 20 s after one of them returned | 17,900 | 305 MiB |

A build with a limit of 32 MiB refused all commits at 32.0 MiB. The estimate that the limit uses had grown by 28 MiB, and the heap by 24 MiB. Commits resumed when a node returned.

**Limit.** The order's 20 idle records a second continue after that, which is about 0.4 GiB a day. The peak rate was not measured.

**Tests.** `TestTrimPassesADownReplicaOnlyAsFarAsTwoOthersHaveFlushed`, `TestLostRangeKeepsTheCommitLog`.
