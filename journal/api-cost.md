# Round trips and CPU of the API node

## Problem

At full size an API process used 2.1 cores for 13,750 calls a second, and each serial store call took 3 to 20 ms. Nothing counted how many store calls the slowest 1% of calls made.

## Serial store calls

`go test ./internal/table -run PeakCalls -v -peak-duration 4s` counts them in simulated time, on the real table layer and store with 12 API nodes and a 5 ms round trip. The merchants are every 32nd of a million with a Zipf skew, the hottest included, each at its rate at 75,000 payments a second. A run has 27,416 payments, with declines, duplicates, settlements and reads. The minimum was then two store calls for reads too, and the cells give the calls that took more, in three runs.

| Change | Pay | Settle | Their duplicates | GetItem and the three Queries |
|---|---|---|---|---|
| (start) | 1.19%, 1.04%, 0.94% | 1.05%, 1.05%, 0.82% | 69%, 59%, 64% | 0, 0, 0 |
| 22723cb: result keys | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

**The write p99 was the loser of two concurrent duplicates.** One write in 40 has one, and the original lost almost half the time. It then read the winner's token record. Now each attempt also reads and writes a conflict key that hashes its token record, so a conflict on that key says that the winner recorded the same result. This costs two 9-byte conflict entries per write and no change to the store. A wrong answer needs a 64-bit hash collision with a key written during the attempt, and a conflict on the token's own key too. FoundationDB can report conflicts with transactions that aborted, so it keeps the read.

On real processes (3 API and 6 store nodes on 32 cores, 200,000 accounts, 40,000 calls a second for 12 s, alternately):

| | Write p50 (ms) | Write p99 (ms) | Read p99 (ms) | Payments per CPU-second |
|---|---|---|---|---|
| Parent | 12.8, 12.5, 12.0 | 33.8, 29.2, 23.6 | 13.1, 10.0, 9.5 | 411, 424, 432 |
| 22723cb | 11.5, 11.0, 9.7 | 21.5, 22.5, 18.4 | 9.0, 9.2, 7.6 | 424, 426, 429 |

The host withheld more CPU from the parent's runs, as their reads show, so only part of that difference is the change.

**Bucket growth aborted every write in flight.** These simulated runs also had `growBuckets` running on each node, and cover the first 4 s of a new table:

| Change | Pay above 2 store calls | Pay above 3 | Most for a Pay | GetItem above 2 |
|---|---|---|---|---|
| 22723cb | 2.5%, 1.6%, 1.6% | 1.9%, 1.2%, 1.3% | 6 | 0.5%, 0.3%, 0.3% |
| 90662af: schema conflict key | 0.6%, 0.5%, 0.6% | 0.02%, 0.02%, 0.01% | 4 | 0.6%, 0.5%, 0.6% |

A write with a lower bucket count is still correct, so growth no longer conflicts with it. What remains is one descriptor read per node and change, for which that node's calls wait. It ends when the counts are stable. A shard split still aborts the writes in flight, as it must.

Wrong guesses: conflicts on warm merchants, aborted adds, forwarding, backoff and second reads of bucketed Queries. None occurred with stable descriptors.

## CPU

Separate runs of one build differ by 10%. So two API nodes, one of each build, ran at the same time on the same four cores, with one store node and one generator: 100,000 accounts, 20,000 signed calls a second, 12 s after 10 s of warm-up. Two copies of one build gave 157.2 and 157.4 µs. Each cell has three runs.

| Change | Parent (µs per call) | Change (µs per call) | Bytes allocated per call | Decision |
|---|---|---|---|---|
| 60cd0ec: our own HTTP/1.1 server | 162.1, 154.5, 160.1 | 143.7, 138.6, 144.7 | 6,850 to 6,400 | Removed |
| c60defb: pooled write attempts | 150.6, 158.8, 158.9 | 152.9, 156.1, 159.5 | 6,400 to 4,850 | Kept, for fewer collections |
| bf6728c: lazy deadlines and fewer copies around fasthttp | 156.9, 161.8, 156.4 | 153.2, 157.9, 152.9 | 5,100 to 4,750 | Kept |
| fasthttp's `ReduceMemoryUsage` | 148.1, 155.0, 153.5 | 146.1, 152.8, 155.2 | | Not committed |
| A cache of the parsed `X-Amz-Date` | 152.3, 149.0, 158.0 | 152.8, 144.7, 160.4 | | Not committed |
| Profile-guided optimization (one run) | 139.9 | 141.7 | | Not committed |
| Huge pages for code and runtime metadata (one run) | 140.4 | 141.6 | | Not committed |

Our own server parsed each request in its input buffer, saved 10% and passed the same conformance tests. It lost because an HTTP parser that faces clients is not particular to this product, and belongs in a maintained library.

The wrong guess was that allocation is the cost: a quarter fewer bytes saved no CPU. Code runs several times slower under this load than in a benchmark loop, probably because a call resumes on a core whose caches are cold, and pooled memory is as cold as new memory. The machine has no hardware counters to confirm it. The profile is now flat: system calls take 24%, the scheduler 10%, and no function of the API or table layer more than 2% by itself.

## Pauses

An execution trace of 12 s had about 180 stalls above 3 ms at unrelated places, many of them just before a collection, when the heap is at its largest. A probe found the likely cause: **in this virtual machine, the first access to a 2 MiB page takes 7 ms (p99 14 ms).** A goroutine now maps the pages ahead of the allocator, in API, store and generator processes.

One API node on four cores at 13,750 calls a second, the builds alternately, on a machine shared with other work:

| Change | Window | Read p99 (ms) | Write p99 (ms) | Resident (MB) |
|---|---|---|---|---|
| (start) | 24 s after 10 s | 8.1, 12.3, 10.2 | 18.9, 24.1, 24.1 | 360 |
| 0f804f8: pages mapped ahead | the same | 8.5, 7.2, 6.8 | 19.5, 17.4, 15.6 | 400 |
| 0b49388: 1 GiB of ballast | the same | 8.7, 11.3, 8.7 | 19.5, 31.2, 24.6 | 1,350 |
| (start) | 5 s after 2 s | 8.1, 7.8, 16.1 | 19.5, 17.4, 32.8 | 355 |
| 0f804f8 | the same | 7.0, 7.3, 8.5 | 17.9, 21.5, 20.5 | 405 |

A collection marks for about 10 ms with 700 connections, and for 20 to 60 ms with 4,000 while tracing. The larger ballast cut collections from eight to two per run, but no percentile improved, so it was removed. `GOMAXPROCS=2` used 127 µs per call instead of 153, but was saturated, with a read p99 of 143 ms (one run).

## Keys and bytes

A storage replica applies 18.4 keys and 4.85 kB per payment with its settlement, and the store serves 14.1 reads (metrics of one 8 s window). The earlier count of 21 keys was not reproduced. Each of the 18 is an item, an index entry, a stream record or a token that a guarantee needs, so the layout is unchanged. These options were estimated, not built:

| Option | Estimated gain | Cost |
|---|---|---|
| A dictionary of attribute names | 850 of the 4,850 bytes, much of which compression already removes; 1 to 3% of server CPU | A descriptor change for each new name, and versions of the dictionary in streams and token records |
| Token buckets of 33 minutes, with the previous one read only in the first 11 | 1.4 of the 14.1 reads, all of absent keys; about 1% | Twice the peak token storage |
| Fewer rows from each bucket of a merchant's Query | Under 0.1%, since only the hottest merchant has two buckets | Occasional second reads |
