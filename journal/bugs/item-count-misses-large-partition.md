# ItemCount missed a partition that held much of its table

**Found by** a model that used the service through connectors, which size their work from this figure.

**Symptom.** `ItemCount` was 80,000 for 280,000 items, of which one partition key had 200,000.

**Cause.** Above about 25,000 items, the count was [scaled up from whole partitions](../background-work.md) at 64 points of the hash space. A partition is one point of that space whatever its size, so a large one was usually missed.

**Options.**

| Option | Cost or limit |
|---|---|
| Count more items exactly | It only moves the limit. At 50 kB a second, 1 GB takes 5.5 hours |
| A marker row for one in 1,024 items, by a hash of the whole key | A new key class, which writes, loads, deletions and the backup must keep, and a backfill of existing tables |
| Ask the store for keys that divide the table's bytes evenly, and count a partition that has two of them exactly | It reads all of a partition of any size. It still misses those below about 1% each, which hold much of a large table with Zipf-distributed keys |
| Sample by stored bytes, and ignore partitions | Chosen, and the only one built. It needs one new call, `EstimateSize`, which FoundationDB has too |

**Fix.** The measurement bisects the table's keys, follows each half in proportion to its estimated size, and reads 48 spans of up to 128 kB. A span counts with the inverse of its probability, so a wrong size adds variance, but no bias. It replaces the sample of the hash space.

**Accuracy** on the built-in store, for uniform keys, Zipf-distributed keys and one partition with 71% of the rows (`TestSampleCountsTheRowsOfTheBuiltInStore`, with `-sample-rows` and `-sample-seeds`):

| Spans | Rows | Runs | Estimate over true count |
|---|---|---|---|
| 64 of 64 kB | 80,000 | 15 | 0.935 to 1.132 |
| 64 of 64 kB | 1,000,000 | 9 | 0.964 to 1.077 |
| 48 of 128 kB, chosen | 80,000 | 30 | 0.965 to 1.058 |
| 48 of 128 kB, chosen | 1,000,000 | 9 | 0.973 to 1.045 |

The first guess was that more spans matter most. But a size is known only to a block of 16 kB, so longer spans gained more.

Through `lamina dev`, with 280,000 items in each table:

| Table | Before (05845af9) | After |
|---|---|---|
| One partition has 200,000 tiny items | 79,922 | 280,000 |
| The same, with 400 bytes that compress well | 79,922 | 281,988 |
| Its items have 40 bytes, and the others 800 | 78,582 | 291,985 to 302,002 |
| One item in each partition | 282,211 | 271,544 to 276,383 |

That run also showed a fault of the first version. A table that was being loaded had no flushed bytes, so all its 168,000 items were read, which postponed the next measurement by about 18 minutes. At most 16 MB of a sample's rows now count toward that delay (`TestItemCountOfUnflushedItemsIsRefreshedWithinMinutes`).

**A partition with few bytes for each row.** A span stands for a 48th of the stored bytes. So adjacent rows with less than about that share were missed, or counted several times, however many they were. The built-in store gave these ratios for 300,000 rows, with four seeds each:

| Rows | Estimate over true count |
|---|---|
| 80% deleted: at random, in one partition, or 75% by hash range | 0.986 to 1.032 |
| 10 bytes, with one in 50 of 8,000 bytes | 0.981 to 1.076 |
| 80% of 10 bytes in one partition, the others of 3,000 | 0.959 to 1.070 |
| 600 bytes; half are zeros in one partition, and the others random | 0.520 to 1.178 |

**Second fix.** Partitions are spread by a hash, so a large one shows in the size estimates alone. The measurement bisects the hash space to a 16,384th, following each half with over a 700th of the bytes and 128 kB. Each of the 64 largest results gets its own whole count of spans, at least 1 to 4. In these tables half of the rows are in one partition:

| Its values | The others | Rows | Runs | Before | After |
|---|---|---|---|---|---|
| 1 byte, or 200 zeros | 100 to 300 random bytes | 80,000 | 12 | 0.861 to 1.346 | 0.989 to 1.019 |
| The same | The same | 400,000 | 8 | 0.847 to 1.208 | 1.010 to 1.065 |
| 1 byte | 1,000 to 2,000 random bytes | 100,000 | 5 | 0.493 to 3.081 | 0.987 to 1.018 |
| 1,500 zeros | The same | 100,000 | 5 | 1.440 to 1.491 | 0.987 to 1.029 |
| 1 byte | The same, in Zipf-distributed partitions | 100,000 | 5 | 0.456 to 2.665 | 0.987 to 1.082 |

The three distributions of the first table gave 0.984 to 1.039 in 18 runs, against 0.965 to 1.038. Through `lamina dev`, two tables of 240,000 items, half with 800 random bytes and half in one partition with 800 zeros or one digit, had an `ItemCount` of 120,976 and 119,798 before, and of 239,164 and 240,886 after.

**Still open.** The search misses a partition below its limits. That is a tenth of the items only if they take about 70 times fewer stored bytes than the others, or the table has under about 100,000. Inside a large partition, adjacent small rows are still sampled by their bytes, since sort keys have no expected distribution to compare with. No store reports row counts, and only the marker rows above would sample by rows. They cost every write, so they were not built. `TestSampleCountsAdjacentSmallRowsInsideALargePartition` is expected to fail.

**Cost.** A measurement of a table above 90 MB asks for about 2,000 size estimates. A uniform table's figure is less exact than before. The sample is bounded in stored bytes, so items that compress well take longer to read. The call to FoundationDB has not been run.

**Tests.** `TestSampleCountsAPartitionWithFewStoredBytesForEachRow`, `TestItemCountIncludesAPartitionWithMuchOfTheTable` and `TestSizeEstimateSumsRangesWhileAReplicaIsDown`.
