# The status misreported stream consumers

**Found by** a model operating a cluster.

**Symptoms.** A consumer that read five of six shards was "30 ms behind". A restart of the API nodes forgot a stopped consumer. A recreated table had the consumers of the deleted one.

**Cause.** Each API node inferred consumers from its own metrics, which have a table's name but no stream or shard, and end with the process.

**Fix.** The store has one row for each stream and access key: its first and last read, the recent lag, and the shards that it has read in the last minute. A node merges its reads into that row about every 2 s. The status reads only these rows, and names a key that omits an open shard which is over a minute old. The inference from metrics is deleted.

| Other option | Why not |
|---|---|
| Keep shards in each node's memory, and store only the last read | Two mechanisms, and shards look unread while a node does not answer |
| One row for each shard, written blindly | No conflicts, but 750 shards on 40 nodes would write 15,000 rows a second |
| Unread by any key, rather than by each | A complete consumer would hide an incomplete one |
| Rows in the catalog, read with the descriptors | The backup would log each change |

**Tests.** `consumer_test.go` in `internal/status` and in `internal/table/stream`.

**Cost.** One commit every 2 s on each node that serves pages, with about 15 bytes for each shard. Nodes conflict on that row and retry, which was not measured at full size. The status is up to 3 s late. A consumer whose workers have different access keys is reported as several partial ones.

**Contention.** Simulated, with 40 API nodes that each serve six consumers of 400 shards. With commits of 3 ms, 10% of the saves' attempts conflict, and they write 0.7 MB/s. At 20 ms that is 49% and 1.3 MB/s, and at 100 ms 97% and 6.4 MB/s. No save timed out. A row for each node would remove the conflicts, and was not built.
