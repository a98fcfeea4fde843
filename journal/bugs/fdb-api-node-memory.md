# On FoundationDB, an outage or a slow cluster exhausted an API node's memory

Found by a model testing the store.

**Symptom.** With 4,000 connections that sent writes, an API node of 0.2.0 passed 2 GiB about 160 s into an outage. With batch reads on a slow cluster, it reached 2,590 to 2,881 MiB, and calls overran their 5 s deadline.

**Cause.** Nothing bounded the client library's requests, and admission counts no native memory. The library keeps a cancelled request for a read version until the cluster answers.

**Fix.** A process has at most 4,096 keys or 512 scans pending, and 1,280 requests for a version. An abandoned request for a version counts until it is answered. A cancelled transaction is reset at once.

The first version let reads queue until their deadline. That bounded memory, but large reads then started too late to finish: 312 succeeded, against 905 with no bound. A read now waits at most 1 s.

| 4,000 connections, `--max-in-flight-requests=16384`, one run each | Before | After |
|---|---|---|
| Writes during an outage | 2,062 MiB after 240 s, growing | 653 MiB after 270 s, level |
| Batches of 50 small items for 90 s, on a slow cluster | 1,885 MiB, slowest 9.6 s, 34,834 succeeded | 870 MiB, 2.4 s, 50,558 |
| The same with items of 9 kB | 2,087 MiB, 11.2 s, 1,246 | 1,316 MiB, 4.6 s, 7,360 |

**Test.** `internal/kv/fdb/inflight` tests the bounds. No test measures native memory.

**Cost.** Reads beyond the bound get `ThrottlingException`. Each request for a version runs in a goroutine of its own.
