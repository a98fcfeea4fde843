# Copying ranges by shipping stored tables

This changes the pages of [range-copies.md](range-copies.md), and moves the fetch of a [repair](damage-repair.md) into the copier.

## Problem

An erased node refilled at 20 to 40 MB/s, which is 7 to 14 hours for a terabyte. The rate is the count of sources, times each one's budget, divided by its CPU time per MB. 0.3.0 read every row and compressed it with Zstandard, for 43 ms per MB, so two sources with half a core each gave 23 MB/s.

That is also why the refill of the 4 TB run did not finish. It was slow, not stuck: [every range of the node had the same two sources](range-copies.md#every-rebuild-had-two-sources). Placement's limits on concurrent copies (128 ranges, or 4 GiB in at least 8) were not the cause, and are unchanged. A balancing move had a further limit of 20 MiB/s, which is gone.

## Options

From a prototype: three nodes with 2.8 GB and two cores each, under 500 payments a second. Each row adds to the one above.

| Change | MB/s | Source ms per MB | Write p99, during against before |
|---|---|---|---|
| 0.3.0 | 22, 19 (32 in the sources' bytes) | 43, 47 | 1.9 |
| MinLZ pages, no compression on the connection | 45 | 20 | 1.25 |
| Bottom-level tables unchanged, and an overlay of the newer entries | 60 | 15 | 1.7 |
| *Not taken:* a budget of 50% instead of 25%, and two ingestions | 119, 101, 114 | 14 to 16 | 1.5, 1.5, 1.7 |

| Not built | Why |
|---|---|
| Shipping the upper levels too | Pebble ingests no table whose first entry has a sequence number, and their bounds differ from the bottom level's |
| Pieces of a table, with Pebble's `CopySpan` | Each piece gets the whole table's filter, which multiplies the resident metadata |
| Merging the upper levels on the receiver | It would cost one receiver what it now costs eight sources together |
| A page in one message | A table and its overlay take 40 MB, which exceeds a send queue. Twelve do not fit in a small node |

## Design

- **A source keeps no state.** A file is named by its number, and an overlay continues at a later version, since the receiver repeats all later mutations anyway. If a compaction has replaced the tables, the page starts again as rows.
- **The overlay needs no resident metadata,** which the largest nodes lack for their lower levels.
- **A range stays with its source,** because each change costs the rest of a table as rows.
- **The receiver checks CRCs without decompressing,** and the first and last key. The source reads no data block of most shipped tables, so it learns of damage from the request for rows that follows.
- **Only the first page of a range is built at the normal thread priority,** so that small ranges still leave a saturated source.
- **Pages bypass the send buffer.** Copying and compressing them held the connection's lock, for which the event loop waits. This came after the measurement on the quiet machine, and its own gain is unknown.

A wrong guess was that the bottom level has no sequence numbers. After a fast load a fifth of its bytes had some. Such a table is still ingestible if its keys are unique, which one scan shows. For all pages of a node with 1.8 GB, on a busy machine:

| | Rows, MB | Overlays, MB | Unchanged, MB | CPU seconds |
|---|---|---|---|---|
| Only tables with one sequence number | 487 | 377 | 931 | 18.2 |
| **Also those with unique keys** | 269 | 458 | 1,065 | 14.0 |

## Result

`test/measure/refill` with 86868be on a quiet 32-core machine: three nodes with every role, two cores and 2.4 GB each, on one disk, under 500 payments a second. The data was in the page cache. A first run exceeded its 60 s and left no output: the start, 15 s of quiet load and the refill together take about that long.

| MB/s, whole refill | In its second half | Unchanged | Source ms per MB | Write p99 (ms), before and during | Read p99 |
|---|---|---|---|---|---|
| 82 | 116 | 59% | 15.5 | 5.0, 10.5 | 2.3, 5.0 |
| 91 | 104 | 59% | 10.5 | 4.4, 9.5 | 2.2, 4.9 |

The first 4 to 10 s are slow, while the budget rises from 2%. **The target of 100 MB/s holds only after that, and p99 doubles instead of staying within 1.5 times.** The sources' CPU time includes the erased node's share of the reads.

With one core a node on a busy machine and 1.9 GB, 0.3.0's copier took 102 s, and successive builds of this one 51, 49, 56 and 68 s. After two of those the replicas were compared, and agreed on 24 million rows. With four cores shared by all processes, the last build took 22 s, and write p99 rose from 15 to 19 ms.

On separate machines at 550,000 calls a second (fa806e5), an erased node received 186 MB/s in its best 3 s, and write p99 rose from 113 to 129 ms. Its ranges were so small that only 7% was shipped. The last dozen ranges took another 12 s, which is not explained.

## The budget and the latency

`test/measure/refill` with variants of 5c9cd2be on a quiet 32-core machine, three times. The four clusters of three nodes ran at once, on their own cores and in tmpfs, with 1.7 GB a node. The load ended 16 s after the erasure. The rates include the slow start, and only 40% of this younger tree was shipped unchanged.

| Variant | MB/s | Write p99 before (ms) | During |
|---|---|---|---|
| A budget of 12% | 34, 36, 34 | 9.2, 7.3, 4.6 | 11.8, 9.7, 9.0 |
| **25%** | 53, 58, 61 | 11.8, 4.7, 4.7 | 13.6, 10.8, 9.7 |
| 25%, falling to 10% while the leader sees commits take 1.5 times as long as before (5c9cd2be) | 50, 62, 59 | 7.9, 4.0, 6.8 | 12.8, 9.7, 10.8 |
| 35%, a receiver at the background priority, and 64 KiB per turn of a connection | 62, 71, 73 | 10.0, 4.2, 5.8 | 14.3, 10.8, 11.8 |
| Nine nodes on one disk of 1.9 GB/s, 25%, in separate runs | 89, 94, 101 | 8.5, 5.0, 6.4 | 10.5, 9.2, 9.2 |

**Half the budget costs 40% of the rate, and takes only 1 to 2 ms off p99,** which still nearly doubled in the quietest run. So the budget cannot reach 1.5 times. The latency signal changed neither figure, and was removed, as an earlier one was for [catch-up](catch-up.md). The rise remains without a disk.

## What stood in the way

Nine nodes refilled at a twentieth of the disk's speed, and two sources missed 100 MB/s. [refill-rate.md](refill-rate.md) has the causes. The entries above the bottom level were a third of this young tree, and cost 17 ms per MB; at a level ratio of 5 they are a fifth. Summaries are not shipped, so the first Query of each table builds one.
