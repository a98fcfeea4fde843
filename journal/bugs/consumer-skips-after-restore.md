# Stream consumers skipped records after a cluster restore

**Found by** a model testing the store.

**Symptom.** After `lamina restore`, a consumer of 125 shards missed 80 of 220 records, with no error.

**Cause.** Shards that had closed after the restored second were open again, while the consumer had finished them.

**Fix.** The restore [closes the open shards, and skips shard numbers](../backup-audit.md#streams-after-a-cluster-restore) for their children. A second restore of one backup needed [another fix](second-restore-hides-shards.md).

**Test.** `TestConsumerMissesNoRecordAfterAClusterRestore`.
