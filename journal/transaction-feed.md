# The transaction feed

## Problem

A stream consumer sees a payment in pieces. On 0.3.0:

| Trial | Result |
|---|---|
| A Flink job sums the balance changes | 5,984 of 6,002 intermediate sums were not 0 |
| The guide's recipe groups records by commit id | Correct, but one process polls every shard. With 750 shards a commit was complete after a median of 1.4 to 2.4 s, and 81 to 84% of the calls were empty |
| The same from `LATEST`, under load | 136 of 2,181 commits were partial, because `LATEST` is not a cut across shards |
| A prototype reads all logs at one version, with no decoding | 4,803 commits, none partial; a page took 141 to 235 ms on two busy cores |

Every log key ends in its position, and a split keeps its parent's log. So the logs of the newest shards hold the whole stream, and the feed needs no lineage, no write and no change in the store.

## Telling a group's calls apart

| Option | Assessment |
|---|---|
| A bit on each call's first record | Wrong for a reader of only some tables, which may not see that record. Not built |
| The call's index in each record | A new record format and table data version. Not built |
| A fixed 7 bits of the ordinal for the change | 448 calls a group, down from 4,096. Not built |
| Aligned blocks of 2^k ordinals, with k in the low 3 bits | Chosen. No byte changes in a commit of one call, and 0.3.0's ordinals all read as one call |

A group now also ends when its 7,168 slots are used. A payment takes 4, so the limit of 4,096 actions comes first. Random sizes always fitted 3,000 changes.

## Pages

The rate of each log is unknown, and one merchant's can have a hundred times the mean. A round divides twice a page among the unfinished logs, and then lowers the page's end to what the rows so far fill. A transaction can be 80 MB, so one that exceeds a page continues on the next.

A trim marker replaces only the newest trimmed row, which can lie beyond the page. The prototype's design would then have skipped records. A second read of every log would find it, but a stream is trimmed at once, so only a stream with no row in the page needs that.

Draining 113,432 payments from about 750 shards, with everything on four shared cores, three runs each:

| Page | Store CPU, s | API CPU, s |
|---|---|---|
| 2 MiB (chosen) | 7.5 to 9.7 | 2.7 to 5.0 |
| 3 MiB | 6.5 to 7.2 | 2.4 to 2.7 |
| 5 MiB | 4.6 to 5.3 | 2.2 to 3.5 |
| 2 MiB with gzip | 7.7 to 8.0 | 4.3 to 6.4 |

The guess that the store's cost falls with the page size was only half right: about 3 s remain for the rows. The largest page saves about 30 µs a payment, under 3% of its whole cost, but its responses exceed the pooled buffers and it holds 2.5 times the memory.

## The client

It polls the latest position every 50 ms, divides the new versions into intervals by the recent density, and reads them in parallel. The response has one transaction a line, so the client parses no record.

- **Its first version lost transactions.** When too many pages piled up, it dropped the last intervals and planned again from the *end* of the last kept one, though that one's page had been full and its rest was among the dropped. The simulation and the tests of bursts passed. The count of a drained backlog showed it: 187,733 of 189,545 payments, with no error. A model with random densities and latencies now finds it at its fourth seed, and the scheduler checks that each page continues the last. Commit `64121f6` has the bug.
- Starting with intervals of 10 ms took hundreds of calls to cross a quiet day, by estimate. The first interval now has the whole backlog, and its page gives the density.
- A hedge that failed at once left the call waiting 30 s for a paused node. Now every failure starts another attempt.

With 128 calls at once, the four shared cores were overloaded, and calls were throttled after their reads. Three drains each, in turn, on a machine whose other load varied; 16 calls took 9.6 to 12.8 s of store CPU then.

| Change | Store CPU, s |
|---|---|
| A hedge after 1 s (with gzip, which the store does not see) | 26.4, 20.5, 20.0 |
| No hedge below three times the recent latency | 20.9, 16.8, 15.6 |
| Also, a backlog's page reserves its memory before it reads | 16.3, 12.2, 9.6 |

## Starts

- An export's number could precede a stream that had no record yet, which the feed must refuse as a gap. The number now also covers the shard events.
- A trim marker has no time, so a start by time compares it with the trimming job's checkpoints. The scan over the last 6 s is bounded, since it would read two million records at the peak.
- `oldest` cannot know whether a table had items before its stream. The descriptor now says so, in an optional member.

## Results

On a quiet 32-core machine, 3 API and 6 store nodes, `peak` at 10,000 payments a second for 20 s on 134 shards, with the benchmark's own consumers running too. `64121f6` alternated with its parent, which ran no feed. Three runs each.

| | With a feed | Without |
|---|---|---|
| The feed's lag p99, worst 5 s | 106, 131, 135 ms | |
| Payments in the live feed, against the table | All, in each run | |
| Payments per server CPU-second | 832, 841, 944 | 903, 866, 937 |
| Write p99, ms | 28, 44, 22 | 24, 29, 24 |

Its drains ran at 58,000 to 63,000 payments a second, probably limited by a single-threaded checker, and two of the three had the bug above. With the fix and a parallel checker, `b559042` and `efe1484` each drained 160,000 payments and their settlements from the idle cluster in three runs, with data on tmpfs. All 18 drains had every payment of the table, whole and in order.

| Drain | Payments a second |
|---|---|
| The first, 16 calls at once | 82,000 to 118,000 |
| The second, with warm caches | 113,000 to 149,000 |
| One call at a time | 21,000 to 25,000 |

With the fix, on four shared cores: 27 kills of `lamina feed --output`, beside 7 kills and 2 pauses of nodes in 50 s, left each of 35,754 payments in the file once. Every one of 32 drains of the 750 shards had all 113,432.

At full size, 40 API nodes and 75,000 payments a second, `fa806e5` ran once with 64 calls, gzip and a pipe to `wc`. It returned 97,000 to 169,000 transactions a second against 149,000 written, at a median lag of 0.9 to 2.9 s. That cost the servers about 5 cores. A call took the server 75 ms on average, and 16% took over 100 ms, so only 20 of the 64 were in a server at a time. The client was not profiled, and two causes fit:

- Finished pages counted against the parallelism until all earlier ones were sent. Now only running calls do, within a window of four times as many. In a model with the measured latencies plus 40 ms, 32 calls fell behind before (lag p99 4 s) and keep up now (513 and 552 ms). But 64 kept up before too, at a p99 of 332 and 520 ms, so the model does not reproduce the run.
- A pipe holds 64 KiB, so its writer and reader take turns. It is now enlarged to 1 MiB, with no measured gain on shared cores, where the store is the limit. `--report-interval` now shows the share of time spent writing.

## Concurrency that adapts

No fixed number of calls suits every cluster. `concurrency_test.go` models both ends in simulated time:

| Calls at once | 250 pages a second at 110 ms, starting 5 s behind | A cluster that serves 10 calls a second, starting 3 minutes behind |
|---|---|---|
| 16 | Falls behind by 0.5 s a second | Catches up, to a lag of 200 ms |
| 64 | Catches up in 5 s | 349 timeouts, and no page in 40 s |
| From 4 to 128, by latency | Catches up in 3 s | Catches up, to 200 ms |
| The same, but each poll's interval gets its own call | The same | A lag of 1 s |

The streams of a cursor were loaded one table after another, by every call that found the cached set over 1 s old. With 85 tables that is 170 round trips, which at 6 ms outlast the set. A load now takes two, and concurrent calls share it.

Three feeds with `--parallelism 64` drained 40,394 transactions from 85 tables of 50 shards, with the cluster on one core, once each:

| Build | Result |
|---|---|
| `10161dcb` | 705 to 4,493 transactions in 50 s |
| `2a9774e1`: the shared load, and a limit that starts at 16 | All in 34 s |
| `4bc841aa`: it starts at 4 | All in 21 s |

On four cores the first two took the same 5 to 7 s. On 32 cores the ranges of the [drains](feed-sinks.md#results) overlap.

**That controller failed at full size.** With 2,048 shards, 12 endpoints and hosts that withheld CPU time, `2909bf45` returned 32,000 to 66,000 transactions a second against 149,000 written, at 6% of the time on its output. It was not profiled. A model in which one page in 50 stalls for 2 s also falls behind, to 5 s after 20 s, and three changes together make it follow at 1.2 to 1.5 s: the limit halves only when most calls are slow, the window behind a missing page is that of the highest limit, and one page in 20 may be hedged by the mean latency instead of the maximum. Hedging all by the mean overloaded the small cluster of the table above.

A new feed's CPU time is mostly page faults. Sizing its buffers with `Buffer.Grow` doubled them, since that clears the memory, and the servers' runtime tuning tripled them. A plain allocation changed little.

## Compression by default

On separate machines, `e6831e93` followed 149,000 transactions a second from 26 endpoints, for 13 s each way, first without gzip. It has the three changes above (`49cff4ae`).

| Pages | Transactions a second | |
|---|---|---|
| Plain | 19,000 to 102,000 | It fell behind. The network was the limit, at up to 312 MB/s |
| gzip | 145,000 to 154,000 after the first 2 s | Lag p50 376 to 540 ms, p99 504 to 841 ms, on 1.07 cores |

So `0b3b642b` makes gzip the default. On one quiet 32-core machine, where it saves nothing, that commit alternated with its parent in `test/measure/feed ./lamina 74000 10`: three runs each, with two drains a run. Every output had all of the table's payments.

| Drain, thousand payments a second | Plain | gzip |
|---|---|---|
| Pipe | 45 to 92 | 52 to 73 |
| Kafka | 44 to 65 | 54 to 64 |
| Webhook | 25 to 41 | 25 to 43 |

The target is 30,000. Two plain drains into the webhook missed it, and one with gzip, which spent 91% of its time on the webhook. Beside the three live feeds the write p99 was 17, 20 and 57 ms without gzip, and 24, 25 and 36 ms with it. The benchmark's gates passed in one plain run only.

## Hedging earlier

The feed waits for its slowest page, and no call was hedged before 1 s. The one page in 20 that may be hedged at three times the mean latency now is from 200 ms on (`64449059`). This was measured only in the model of `concurrency_test.go`, at 250 pages a second, where a hedge always avoids the stall. The figures are the median over 25 s of each second's highest lag, in ms, from one run each:

| Median page | Pages that stall for 2 s | From 1 s | From 200 ms | The same, at twice the mean |
|---|---|---|---|---|
| 110 ms | None | 399 | 399 | 387 |
| 110 ms | One in 500 | 1,052 | 454 | 395 |
| 110 ms | One in 100 | 1,184 | 571 | 439 |
| 200 ms | None | 709 | 719 | 655 |
| 200 ms | One in 50 | 1,365 | 1,009 | 881 |

Three times the mean costs under 1% more calls. Twice the mean costs 3 to 4%, and in the last row its worst second was 2.3 s against 1.6, so it was not kept. Without stalls the lag is the slowest of many pages, which no setting of the client shortens.

On real pages of 1.8 MB, gzip's stateless level took 3.2 and 4.4 ms, and level 1 took 3.4 and 3.5 ms for 3% fewer bytes, so the level stays. Compression is half of an API node's time in a drain, and a third of a store node's time is the decompression of blocks.

## What stands in the way

- Each page seeks in every log, which is most of the store's 70 µs a payment at 750 shards. An idle feed still makes 20 such reads a second, and two where a stream has no row: about one core of the store at 4,250 shards. The newest trimming checkpoint could replace the second read, at the price of a new invariant between the two.
- A payment and its settlement are 6 kB of JSON, so the peak is 450 MB a second of output for one process.
- A page takes a version round and usually two read rounds, each as slow as the slowest storage node.
- It has not run on FoundationDB, only on the model without the built-in store's capabilities.
