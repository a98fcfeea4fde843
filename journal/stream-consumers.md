# Stream consumers at the peak

## Lag of the hottest shard

At full size, lag p99 was 12 to 38 s with a median of 238 ms. The hottest merchant gives one shard 4,900 records a second, and a page holds 1,000, so a call must take under 204 ms on average.

A throwaway build delayed every reply to the generator and to the API nodes, and limited each connection to 130 MB/s. It sent only Pay calls of `hot-account`, 5,000 a second, to 2 API nodes and 1 store node on 7 cores of a shared machine. With the old code, one run each gave a lag p99 of 0.30 s at an 18 ms round trip, 1.2 s at 45 ms and 2.5 s at 60 ms. **So the median round trip of the real machines does not explain the lag by itself.** A call took three serial round trips (HTTP, read version, range read) and 30 to 45 ms of transfer and CPU, and falls behind at a round trip of about 55 ms.

The delay does not model TCP windows, and they are our guess for the rest: each call took a pooled connection to a random one of 40 nodes, whose windows may need several round trips to pass a 1.2 MB response. This is not measured. The report now has the row `large_page`, which shows the call time on real machines.

| Option | Result |
|---|---|
| Read a backlog at the node's recent version. A log only grows at its end, so a full page is the same at every version; any other result is read again at a fresh one. The iterator carries the prediction | Chosen; see below |
| One connection per consumer | Chosen, for the windows. Not measured |
| Poll a busy shard more often, for pages of 128 kB, since a burst delays the other packets of its node | Chosen. At a 5 ms round trip, pages over 512 kB in 10 s went from 62, 63, 62 to 0, 0, 2, and lag p50 from 107, 104, 107 to 78 ms in all three runs |
| Request the next page while checking this one | Not built. Checking takes a few milliseconds of a call, and the iterator arrives with the end of the page |
| Read ahead on the API node | Not built. It needs state per consumer |

| Three alternating runs | Fresh version | Recent version |
|---|---|---|
| 18 ms round trip, consumer starts late: median large page, ms | 98, 96, 102 | 68, 78, 76 |
| The same as records a second, at 1,000 a page | about 10,000 | 12,800 to 14,800 |
| 60 ms round trip, 20 s: lag p99, s | 2.8, 3.2, 2.9 | 1.3, 1.3, 1.3 |

A first series was discarded: the delay had stopped applying to HTTP, which showed as a page in two round trips with the old code.

## Splits during a peak

The bulk load had split the account stream into 1,024 shards. The benchmark now enables that stream after the load, and its warm throughput gives 500 at full size. That is 300 records a second each, half of the target, because a transactional write counts as two units.

Each split aborts the table's writes in flight: by calculation 3,000 at the peak, where 0.1% of a minute is 9,000. Each of the hottest merchants crossed the threshold at a random time, because the other keys of its shard were near the share that a split requires. That share is now a quarter of what it was, and any split also isolates every key over 300 records a second.

| Model of the samples: 500 shards, 150,000 records a second, half Zipf, 20 seeds | Before | After |
|---|---|---|
| Splits in ten minutes, all seeds | 135 | 21 |
| First split, at second | 2 to 22 | 2 |
| Splits in the first minute, per seed | 2 to 6 | 1 |
| Final shards | 512 to 518 | 534 to 554 |

## CPU and bytes

The guess was that GetRecords is a large part of an API node's CPU time. In one profile of `peak` at 9,000 calls a second per node, its handler was 2.1% of the CPU time and 7% of the allocated bytes. Two later profiles gave 1.6% and 2.7%, so the change below is inside the noise of a whole node.

| `BenchmarkGetRecords`, 40 records, 15 alternating runs on a busy machine | Median µs (range) | Allocated |
|---|---|---|
| Two items allocated per record | 129 (94 to 152) | 48 kB in 103 |
| Items in a pooled arena | 90 (71 to 100) | 9 kB in 22 |
| Also unchanged attributes copied from the new image's text | 75 (56 to 83) | 9 kB in 24 |

The protocol fixes the bytes: 1.2 kB for an account record and 1.5 kB for a payment record. gzip cuts a page of 40 from 47 to 6.4 kB and from 60 to 10.6 kB. In one profile it took 4.9% of the API node's CPU time and raised the consumers from 5% to 10% of the generator's. That is about 10 ns a byte, as much as a user-space tunnel costs, so `--gzip-records` is off, as in the AWS SDKs.

Each generator also listed all shards four times a second: over ten calls of DescribeStream, each of which decodes the list of open shards. It now lists only the shards after the last known one, in one call.

## One item at 75,000 records a second

A page of 1,000 records must then take 13 ms. Encoding it takes 1.1 ms and gzip 0.5 ms (`BenchmarkGetRecords`), so the guess was that the store's read is the limit: it waited for a tick, and covered one page. It now leaves at once and covers up to four.

That was not enough. At full size on four-core machines, `hot-account` held 75,600 payments a second, but its consumer read 36,000 to 50,000 records a second, with a median page of 27 ms, and ended 26 s behind (one run). About 8 ms of a page were the HTTP round trip. Up to 4 ms more were pacing, because a stall in the ramp had put the consumer over 10 s behind, which makes it bulk work.

| Option | Verdict |
|---|---|
| No pacing of a page that was written in under 32 ms | Chosen |
| Encode and compress the next page in advance; send the iterator first | Not built. The round trip and the transfer alone are near 13 ms there |
| The consumer fetches six segments of the shard at once, and checks them in order | Chosen for the benchmark, and described in the guide. It needs no change of the protocol, but no stock consumer does it |

In simulated time, with a shard 2.7 times as fast as one iterator for 2 s, the largest lag fell from 1.6 s to 0.5 s in seven runs, and to 1.1 s in the eighth.

## Extended pages

Segments help no stock consumer, so a call with no `Limit` got a larger page from a hot shard. That was [removed](bugs/extended-page-stops-consumer.md) before any release.

One API node, three store nodes and a Python client shared four cores of a busy machine. In their network namespace, a TUN device with an MTU of 60,000 delayed every TCP packet, for a round trip of 15 ms. One iterator read a stored backlog of 287,655 records of about 1.1 kB, and counted them without parsing. Nothing was written meanwhile. The client and the delay program are not committed. Two runs of each row alternated.

| Records a second | Median page | gzip | Uncompressed |
|---|---|---|---|
| Before | 1,000 | 39,197, 39,041, 40,465 | 23,703, 23,875, 23,771 |
| A page of 1 MiB of stored rows | 2,753 | 72,640, 72,014, 70,490 | 56,784, 57,389, 71,300 |
| **2 MiB, and a response buffer that grows once** | 5,506 | 98,357, 96,905, 105,811 | 72,298, 69,436, 91,958 |

The guess that one store read per page would reach 75,000 was wrong. An uncompressed page of 2 MiB also took 20 to 28 ms after its first byte. The benchmark keeps its segments, because neither mechanism has run at full size.
