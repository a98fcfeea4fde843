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

**Still open.** A span stands for a 48th of the stored bytes. So adjacent rows with less than about that share are missed, or count several times, however many they are. The built-in store gave these ratios for 300,000 rows, with four seeds each:

| Rows | Estimate over true count |
|---|---|
| 80% deleted: at random, in one partition, or 75% by hash range | 0.986 to 1.032 |
| 10 bytes, with one in 50 of 8,000 bytes | 0.981 to 1.076 |
| 80% of 10 bytes in one partition, the others of 3,000 | 0.959 to 1.070 |
| 600 bytes; half are zeros in one partition, and the others random | 0.520 to 1.178 |

No store reports row counts, and only the marker rows above would sample by rows. They cost every write, so they were not built. `TestSampleCountsAPartitionOfMuchSmallerRows` is expected to fail.

**Cost.** A uniform table's figure is less exact than before. The sample is bounded in stored bytes, so items that compress well take longer to read. The call to FoundationDB has not been run.

**Tests.** That one, `TestItemCountIncludesAPartitionWithMuchOfTheTable` and `TestSizeEstimateSumsRangesWhileAReplicaIsDown`.
