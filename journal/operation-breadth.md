# Timing every operation

## Problem

Only payments had been tuned. The first `breadth` run on 3 API and 6 store nodes had these outliers: a 350 kB put took 42 ms of server CPU (21 MB/s), reading one small attribute of such an item cost as much as reading all of it, and TTL deleted 6,800 items a second.

The machine was shared, with a load average of 45 to 280 on 32 cores. Unless stated, figures are milliseconds of server CPU per call with 8 clients, from three alternating runs of 1 to 1.5 s on a new cluster. Differences under about 25% are noise.

## Changes, each against its parent

| Change | Case | Before | After |
|---|---|---|---|
| Skip unused chunks | Update a counter of a 350 kB item | 14.0, 11.7, 12.6 | 6.8, 7.4, 7.6 |
| | Ten such updates in a transaction | 71, 105, 84 | 23, 28, 37 |
| | Get one attribute | 8.0, 7.4, 6.3 | 1.6, 1.9, 1.2 |
| | Count a page | 14.6, 16.3, 17.9 | 2.2, 2.4, 1.6 |
| Compress chunks on the API node | Put of 350 kB of text | 35, 32, 33 | 39, 22, 21 |
| | Batch of ten | 363, 357, 510 | 237, 293, 207 |
| | Get | 8.3, 4.7, 5.7 | 6.1, 5.0, 5.0 |
| Read chunks in their own messages | Get | 6.6, 4.7, 3.8 | 5.1, 5.4, 4.6 |
| One allocation per head; keep scan buffers | Query of 1 MiB of small items | 52, 35, 34 | 24, 22, 26 |
| Sweep 500 items at once, not 100 | Items a second; one node, model store, 20 ms commits, fake time | 9,254, 9,254, 9,185 | 36,471 each time |
| | Items a second on the cluster, index build included | 16,400, 15,800, 11,200 | 19,300, 15,800, 19,100 |
| No tick under 24 callers of a one-node store | Gets a second on `lamina dev` | 3,600, 3,100, 3,700 | 7,800, 6,500, 9,700 |
| | Puts a second | 820, 710, 860 | 790, 960, 1,000 |

Chunk compression was measured before the store compressed its batches, and not again.

Three changes rest on reasoning and have no measured gain. Separate chunk messages keep 400 kB out of the reply that small reads wait for, and out of the latency estimate that triggers hedges. Pre-splitting the chunk space cannot show on six storage nodes, which form only two replica teams. A stream record whose two images share their chunks now reads them once; that was not timed.

## Skipping chunks

A head did not say which attributes its chunks hold, or their size. So even a delete read them all, for index entries and capacity units.

| Option | Verdict |
|---|---|
| List the chunked names in the head | Unbounded: an item can have 50,000 attributes |
| Skip only if every name is present in the head | Fails for a new attribute and for every sparse index |
| A 64-bit Bloom filter of the names, and the size | Chosen: 12 bytes, and a false positive costs only the read |

One placeholder attribute of the right size stands for the chunks, so the size limit, capacity units, page limits and index pointers needed no second code path. A put still reads the old chunks, to reuse them and to detect that nothing changed. A group of calls does too.

The test gives 10,000 random calls to a service with chunks and one without. It found an older wrong answer: a Scan of a global index let its filter see unprojected attributes whenever the entry was a pointer to the item.

## What failed

- **Coalescing TLS records.** `crypto/tls` makes a system call per 16 KiB, and writes were a sixth of a large put's profile. Buffering below TLS changed a loopback transfer from 1.56, 1.07, 0.94 to 1.14, 0.75, 1.00 ns a byte, and the put from 39, 22, 21 to 29, 23, 22 ms. That did not pay for 85 lines in the connection code. Commit 8b6b2bc has it.
- **A larger heap.** `GOGC=800` with `GOMAXPROCS=4` made the put worse: 20, 22, 21 became 47, 58, 23 ms. The likely cause is the first touch of new pages.
- **"One client of `lamina dev` waits for ticks."** Wrong. Its put took 2.75 ms, of which the log's sync was 1.2 and the sequencer's 0.9. The ticks hurt from five clients up.
- **Small payments' p99 under `large-items`.** At 5,000 calls a second it was 25, 84 and 672 ms, against 94, 90 and 999 ms in `peak`. Earlier, at 3,000 calls a second and a higher load average, it was 152, 2,621 and 1,032 against 68, 143 and 193 ms; run side by side, both gave 2,884 ms. This measures the machine, so these runs do not show that p99 at most doubles.

## Left as it is

**Idle CPU.** An idle `lamina dev` used 5 to 6% of a core, and an idle cluster 49 to 68% over nine processes. The profiles are almost all wakeups and system calls: the sequencer's 10 ms tick, and an order record at least every 50 ms. Failure detection depends on both, so a slower idle rate would lengthen the first failover after a quiet period.

**Shards that a bulk load leaves open.** A merged shard can name only one of its two parents, so a consumer that lags in the other would see an item's records out of order. A merge is safe only when that parent has no record left, which light but steady traffic never allows.

Splitting only after two minutes of load would spare short bulk loads. But a real step to 8,000 records a second would then leave the Kinesis adapter, at 1,000 a second, 14 minutes behind. A surplus shard costs far less: an empty `GetRecords` takes about the CPU of one `GetItem`, so 100 shards polled once a second equal 100 reads a second.

**Not tried.** Pebble's value separation for chunks, which matters only in runs long enough to compact them, and reading the ranges of a sparse Scan in parallel.
