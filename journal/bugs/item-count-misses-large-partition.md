# ItemCount misses a partition that holds much of its table

**Open.** **Found by** a model that used the service through connectors, which size their work from this figure.

**Symptom.** `ItemCount` was 80,000 for 280,000 items, of which one partition key had 200,000.

**Cause.** Above about 25,000 items, the count is [scaled up from whole partitions](../background-work.md) at 64 points of the hash space. A partition is one point of that space whatever its size, so a large one is usually missed. If it is hit, it is scaled up like the others.

**Options.** None is built.

| Option | Cost or limit |
|---|---|
| Count more items exactly | It only moves the limit. At 50 kB a second, 1 GB takes 5.5 hours |
| A marker row for one in 1,024 items, by a hash of the whole key | A new key class, which writes, loads, deletions and the backup must keep, and a backfill of existing tables |
| Ask the store for keys that divide the table's bytes evenly. Count a partition that has two of them exactly, and leave it out of the sample | One new call of the store. The engine has `FindSplitKey`, and FoundationDB has split points. This is the one to try |

**Test.** `TestItemCountIncludesAPartitionWithMuchOfTheTable` is an expected failure: 44,980 for 60,000 items.
