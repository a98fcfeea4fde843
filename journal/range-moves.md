# Moving ranges, balancing and admission

The copy that the first section describes was replaced by [table files](range-copies.md), and eviction by [handoff logs](absent-nodes.md).

## Copying a range under live writes

The plan was one snapshot of the source, ingested as table files, followed by a catch-up. It was not built, for three reasons. Pebble's ingest and excise survive a crash that loses the applied version, and excise empties open snapshots, so it needs flushed markers and a cleanup at restart. The writes during a 16 s copy must be buffered or replayed. And any failure of the source restarts the copy.

Instead the learner applies the range's mutations from its assignment on, and fetches 256 KiB pages as ordinary scans, each at the version that it has just applied. When a page arrives, it writes the rows and repeats the mutations of the round trip. The list of missing spans is in the same Pebble batch. Memory is one page, the source keeps no state, and a copy resumes from any replica. A drop is a range tombstone, which older snapshots do not see. The price is that copied rows pass through the memtable and compactions.

One run on six real processes, on a 32-core machine with a load average of 200: a node with 450 MiB (ranges of 302 and 146 MiB) was drained while eight clients rewrote random rows of those ranges.

| | Transactions | p50 | p99 | Errors |
|---|---|---|---|---|
| 15 s before | 5,855 | 13.4 ms | 33 ms | 0 |
| The move, 15.4 s | 5,634 | 14.6 ms | 40 ms | 0 |

The replicas' checksums agreed afterwards.

## Balance

A move must lower a weighted sum of squares of the nodes' writes, reads, bytes and replica counts, by more than the noise. Separate rules for each would undo each other's moves. In the test model (half the writes on a tenth of the keys, 5% noise, instant copies):

| Cluster | Weight of bytes | Largest writes / mean | Largest bytes / mean | Moves in the next 2 minutes |
|---|---|---|---|---|
| 43 nodes | 0.3 | 1.06 | 1.34 | 10 |
| 43 nodes | **0.6** | 1.06 | 1.14 | 1 |
| 6 grown to 12 | 0.3 | 1.07 | 1.19 | 6 |
| 6 grown to 12 | **0.6** | 1.06 | 1.11 | 5 |

On six real nodes at 8,000 calls a second, the largest write rate was 1.06 times the mean. A round with 600 nodes and 10,000 ranges takes 13 ms in the model, without JSON decoding.

## Admission

The first controller multiplied the admitted share by 0.85 while the lag grew, and added a constant otherwise. In a queue model at three times capacity, the lag swung up to 810 ms, past the 500 ms at which reads are refused: lag shows a change only after the queue has drained. Adding a term for the slope holds it at or below 200 ms. Both keep storage 99% busy.

## Faults found

- Closing a node with a full disk hung. `pebble.Open` retries a failed flush in a busy loop, and Pebble's write stalls cannot be cancelled. Writes now wait for space in a file system wrapper, and the applier does its own stalling.
- Two of three nodes were wiped in turn, a second after the status was healthy again. The second node stayed behind for 90 s, apparently waiting for a batch whose holders were both gone. A node now asks for a rebuild when every holder lacks a batch. A log node's restart also forces a flush, and counts as a failure until then.
- A merged range forgot that it had been emptied, so 32 empty ranges became 16 and stayed.

## Guards and their tests

Each guard was removed in turn, and the test beside it failed. The two marked * had no failing test at first.

| Guard | Test |
|---|---|
| Only committed transactions are applied | `TestAppliesOnlyCommittedTransactionsWithTheirVersionstamps` |
| A slice, or a routing, from before the node gained keys is not used (two guards) | `TestSliceAndRoutingOfAnEarlierEpochAreNotTrusted` |
| A slice cut for a later epoch is not used | `TestSliceOfALaterEpochIsNotTrusted` |
| No read above or below the retained versions (two) | `TestReadsOutsideTheHistoryAreRefused` |
| A range is readable from its copy, not its assignment | `TestCopiedRangeIsReadableOnlyFromItsCopy` |
| Mutations are clipped to owned keys; lost ranges are cleared (two) | `TestRangeThatReturnsHasNoStaleRows` |
| Mutations are repeated after a page; missing spans are stored (two) | `TestCopyUnderWritesAndPowerLossEqualsItsSource` |
| A page is discarded if its range was lost meanwhile | `TestPageFetchedBeforeALossIsDiscarded` |
| A copy is reported complete only when flushed | `TestCopyReportedCompleteSurvivesPowerLoss` |
| Only flushed versions are reported durable | `TestDurableVersionSurvivesPowerLoss` |
| The loss of a log node causes a flush | `TestLossOfALogNodeFlushesEarly` |
| Data is deleted only after removal from every range | `TestUnusableDiskIsResetOnlyAfterRemoval` |
| Sets cut empty spans, also during a search (two); the hash index respects the read version, the flushed version and range clears (three) | `TestReadsMatchModelAtEveryVersion` |
| A page counts as a write after the applied version * | `TestPageWrittenAfterAFlushOfItsVersionIsVisible` |
| A search for empty spans starts from a snapshot with every page * | `TestPageWrittenBeforeAnEmptySpanSearchIsVisible` |
| The last good replica stays | `TestLastGoodReplicaIsNeverRemoved` |
| A surplus replica stays until enough others are current | `TestSurplusReplicaStaysUntilEnoughOthersAreCurrent` |
| Promotion needs a flushed copy, in a report from after the assignment (two) | `TestLearnerIsPromotedOnlyAfterItsCopyIsFlushed` |
| Trimming waits for flushed versions, and for members that have not reported (two) | `TestTrimWaitsForADownReplicaUntilItIsRemoved` |
| A draining node stays while it votes or holds batches (two) | `TestDrainedNodeLeavesAfterItsBatchesAndItsVote` |
