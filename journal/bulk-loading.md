# Sorting a load, so that it can be ingested

## Problem

An import [was no faster than BatchWriteItem](import.md#speed), and 4 TB had never been loaded, because the store pays for every committed row. [Ingestion](ingestion.md) removes that cost, but a file replaces its span, so all rows must first be sorted, across all API nodes.

## Where to sort

| Option | Verdict |
|---|---|
| Each node's disk, with a shuffle between nodes | API nodes have no disk, and a crash would lose its runs |
| The import's bucket, or the backup location | The first may be read-only, and the second may not exist |
| Every range's job reads all input | Decodes the input up to 256 times |
| **Runs in the store, as ingested blocks** | Each byte is replicated twice, and the table briefly takes twice its space. It resumes anywhere and works on FoundationDB |

Only the last was built. The merge sees equal keys side by side, which replaced the import's count and compare phases. Random chunk ids would have made two attempts write different rows, so a load hashes each chunk instead.

## Speed

`test/import-speed`: 8 million items of 200 bytes with one index of all attributes, 3.2 GiB of rows. 2 API nodes, 3 store nodes and the client shared three cores of a busy machine.

| Load | Seconds | Against the best BatchWriteItem | Server CPU for an item |
|---|---|---|---|
| BatchWriteItem, with 64, 256 and 1,024 calls | 140, 146, 178 | 1 | 45 to 48 µs |
| ImportTable | 46, 49, 52 | 2.7 to 3.0 | 17 to 19 µs |
| ImportTable, just after deleting such a table | 63 | 2.2 | 22 µs |
| ImportTable, with a continuous backup | 81 | not comparable: BatchWriteItem ran without one | 29 µs |
| RestoreTableFromBackup | 33, 39, 40 | 3.5 to 4.3 | |
| `lamina restore` | 22 | 6.5 | |

With 3 million items the import's ratio was only 1.7 to 2.1, because commits then cause few compactions. Of an import's time on API nodes, gzip and JSON take 30%, Zstandard 16%, encoding rows 9%, S2 8% and sorting 4%. The store's time is mostly system calls that move the bytes.

**With more cores for the store, the ratio is lower.** 3 API and 6 store nodes of 02af17a shared 32 cores with the client. The API nodes had four threads each.

| Seconds | 5 million items | 50 million, 20 GB | Ratio at 20 GB |
|---|---|---|---|
| BatchWriteItem | 37, 18 and 28, with 64, 256 and 1,024 calls | 253 with 256 calls, on a busy host; 196 with 512 | 1 |
| ImportTable | 9.8, 8.8, 9.3 | 114, 130 | 1.5 to 1.7 |
| RestoreTableFromBackup | 7.2, 6.4, 7.2 | 86 | 2.3 |

An imported item takes an API node about 16 µs, so 12 threads cannot do it in under 67 s.

| Change, with 3 million items | Seconds |
|---|---|
| First version | 22.6, 23.4 |
| Reusing the sort's memory | 19.0, 20.1, 21.1 |
| That, and blocks without S2, since their file is compressed anyway | 19.5, 20.3, 22.4. Not kept: FoundationDB compresses nothing |

## Payments beside a load

`peak` at 1,000 calls a second ran on the same three cores. Each row adds to the one before.

| Pacing | Write p99 in ms: before, during the import | Items a second |
|---|---|---|
| Reading and writing, at the fixed rate of jobs | 8 to 10, 30 to 92 | 39,000 |
| Every step, by its CPU time | 5 to 8, 13 to 48 | 22,500 |
| A file is charged before it is compressed | 22, 30; and 15, 29 | 23,000 |
| **The rate follows the latency of small calls** | 16, 15; 8, 13; and 12, 17 | 20,000 |

The first guess was that pacing the input paces everything behind it. It bounds the mean, but each full run was then sorted and written at the speed of a whole core, by all jobs at once. In the last row the read p99 rose by a factor of 1.5, 1.6 and 2.5. A table restore gave 12 and 17 ms, at 11,000 items a second.

## The benchmark's history

Sorting 4 TB would need that space again. So the history is defined to be listed in each key order: payers follow a cycle, and each merchant owns an interval of a permuted cycle, in proportion to its Zipf weight. The price is that it no longer depends on the run's seed, which is also what lets runs share it.

Only the order index cannot be listed, since its key starts with a hash of an id. Each loader hashes all ids and keeps its share. That took 53 ns an id at first, and 17 once ids were formatted in batches before any was hashed: 65 CPU-seconds for 3.8 billion.

A payment has 1,062 bytes of rows and 281 stored. It costs the loader 18 µs, and six store nodes 21 µs together.
