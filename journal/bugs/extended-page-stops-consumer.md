# An extended page stopped a consumer on a slow link

Found by a model testing the store.

**Symptom.** At 150 kB a second, boto3 read the first page of a stream of large items and never the second.

**Cause.** A call with no `Limit` got up to 4 MiB if the shard had been written quickly, whatever the consumer's rate. That page outlasted `--transfer-timeout`, and each retry of the iterator asked for it again.

**Fix.** Extended pages, which no release had, are removed. Every page has DynamoDB's bounds.

**Test.** `TestPagesOfAHotShardKeepDynamoDBsBounds` in `internal/table`.

**Cost.** One iterator again reads 1,000 records for each round trip. With a round trip of 15 ms, that had measured [about 40,000 records a second, against 100,000](../stream-consumers.md#extended-pages).
