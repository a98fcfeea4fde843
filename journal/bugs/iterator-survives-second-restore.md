# An iterator of one restore continued on another

**Found by** a model reading the code.

**Symptom.** A cluster was restored, and then restored again to a later time. An iterator of the first copy returned an empty page on the second, which had 20 records before its position.

**Cause.** Iterators expired only by their age in store time, and both copies start at the backup's version plus the elapsed time.

**Fix.** A restore stores its first store time in each enabled stream, and an iterator must repeat it.

**Test.** `TestIteratorOfOneRestoreExpiresOnAnother` in `test/backup`.

**Cost.** An optional member in a stream's descriptor, and a suffix on a restored stream's iterators. Other iterators are unchanged.

**Finished shards.** A consumer with checkpoints outside the cluster finished a shard on the first copy, and missed the 20 records that it had gained on the second.

**Attempt.** Each restore gave its shards new ids. The consumer then missed nothing, but got the other 5 records twice, and the first restore would likewise repeat the whole retention for every consumer. It was not kept. Two other designs were not built:

- Moving only the added records to a new shard needs the time of the first restore, which the backup does not record. After a rehearsal it would also repeat them for the source's consumers.
- Never ending a restored shard keeps it unfinished, but its child could then not wait for it, and an item's records would lose their order.

Nor can the second copy recognize such a consumer. One that finished the shard on the source, and has all of its records, sends the same calls: it lists the shards, and opens those that it does not know. So any fix repeats records for the source's consumers, unless it knows the first restore's time.

**Second fix.** Each restore therefore [records its time](../incarnation.md#shard-ids) in the location. A later one renames the first shard that it cut, and all that follow. The consumer gets 28 of 28 records, 5 of them twice (`TestConsumerMissesNoRecordAfterASecondRestoreToALaterTime`). That test once forbade every duplicate; it now requires exactly those 5, and `TestSecondRestoreToTheSameOrAnEarlierTimeRepeatsNoRecord` requires none.

**Still open.** Two restores share no record if they read different copies of the location, if 0.3.0 ran the first, or if they use `fdbrestore`. Nor do they if the first [could not write to the location, or ran beside its source](first-restore-repeats-records.md). The second then gets the same input as a first restore, so only the attempt above would cover it. `TestConsumerMissesNoRecordAfterAnUnrecordedRestore` is expected to fail.
