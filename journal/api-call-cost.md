# The CPU time of an API call, and the slower pages

## Problem

An API node took 56 µs for a call of `peak`, against an estimated floor of 30. At full size it took 115 µs, had 53% of all CPU time, and saturated first. The aim was a third less. **That was missed:** the changes below remove about 7% at full size and about 2% on one machine. Both are estimates from the profiles, and [phase timing](call-phases.md) takes back 1%.

## Where the time goes

One API node of 1e59245 at 20,000 calls a second over HTTPS, on two cores of a busy machine: 63,000 samples of `perf`, each given to the nearest function of ours.

| Part | Share |
|---|---|
| The kernel: `sendto` 16, which on loopback includes the receiver's TCP work; `recvfrom` 5; polls and scheduling | 28% |
| HTTP, of which TLS is 6 | 12% |
| Event loop, coroutines and prefetches | 10% |
| Items: JSON and the binary format | 9% |
| Table layer: writes, reads, indexes, streams, tokens, expressions | 14% |
| Store client, RPC and compression of batches | 9% |
| Request shapes and validation | 6% |
| SigV4 | 5% |
| Admission | 3% |

Allocation is inside these rows, and is 6% in all; a call allocated 7.0 kB in 28 objects. The largest single function of ours had 0.8%.

## Each change

| Change | Share before | Its own measurement |
|---|---|---|
| A connection stays on its loop until the weights have moved by 12% of that loop's share | 4.0% at full size: the moves, and the growth of each new task's stack. Under 1% here | 0.6% in the next profile at full size, whose queues were also shorter. With noisy busy shares in `TestNoiseInBusySharesMovesFewConnections`, 0.10, 0.26 and 0.30% of the connections move in an interval on 2, 3 and 4 loops, against 1.1, 1.7 and 2.1%. The busiest loop exceeds the mean by 0.014, 0.031 and 0.040, against 0.018, 0.029 and 0.036 |
| gzip by klauspost/compress, at its stateless level | 4.5% at full size, with `--gzip-records` | See below |
| The signature's timestamp is parsed as RFC 3339 | 0.94% | 0.48%. `BenchmarkVerify2kB` took 3,341 to 3,454 ns against 3,488 to 3,538 |
| The test for JSON escapes has no loop over bytes | 0.70% | 0.51%. Encoding a payment took 596 to 610 ns against 665 to 675 |
| A response buffer is allocated once, and large ones are pooled by size | 13% of the allocated bytes | 6.1 and 6.4 kB for a call, against 6.7 to 7.0 |
| A number's size needs no unpacking | 0.2%, and 2.8% of a 1 MiB page | Not measured alone |

### gzip

Level 1 (bff2de2) took 40 to 45% of the standard library's time in a benchmark loop. At full size it still had 4.6% of the node, while GetRecords itself rose from 2.2 to 3.5%, and 60% of that was in its matcher: its hash table has 128 KiB, and is seldom cached. These are the medians of two runs on synthetic stream pages, with the caches evicted before each:

| Page | Standard library | Level 1 | **Stateless** |
|---|---|---|---|
| 6 kB | 119, 129 µs; 1.10 kB | 65, 73 µs; 1.06 kB | 38, 45 µs; 1.10 kB |
| 46 kB | 290, 358 µs; 6.0 kB | 166, 211 µs; 5.6 kB | 91, 122 µs; 5.8 kB |
| 1.1 MB | 5,015, 4,624 µs; 141 kB | 2,317, 1,972 µs; 130 kB | 2,301, 2,029 µs; 135 kB |

In one run of two nodes side by side, gzip had 4.7% at level 1 and 2.3% stateless. The stateless table is on the stack, so a connection that compresses can hold 16 KiB more until a collection.

Both levels store text without repeats at its full size: at level 1, 200 kB of UUIDs became 168 kB, against the standard library's 110. Level 4 has no such gap, but no gain in time either. So a body that matching cannot halve gets a Huffman-only pass too, which gives 104 kB.

## Rejected

| Idea | Result |
|---|---|
| Profile-guided optimization | Two nodes side by side, in both orders: 76.1 µs against 76.9, and 73.6 against 73.6. A full build took 5 CPU-minutes more. This is the third trial with no gain |
| Prefetching a connection's own state with its stack: the socket, the ticket, the TLS connection and its ciphers | The variants alternated every 23 ms inside one process. 340 rounds gave 1.005 times the CPU time; an earlier 100 rounds had given 0.97. Prefetching it inside the task gave 1.002 to 1.009. Without today's prefetch of stacks, it was 1.031 |
| One arena for each call | Not built. Pooling [had no gain](event-loop.md#each-change-by-itself) twice |
| Admission and metrics counted for each turn | Not built. The metrics have 0.5%, and the usage counters 0.5% |

The wrong guess was that the many samples just after a task resumes are cache misses that a prefetch would hide. Another was that fair queueing had raised the CPU time by 7 to 12% at 20,000 calls a second; that figure is [the self-clocked messages'](self-clocked-messages.md), and the queue has 1 to 2% only under a backlog.

## The store work of a payment

From the storage nodes' metrics at full size, with the settlement and the reads of `peak`: each replica applies 18.4 keys and 4.8 kB, and the store serves 15 reads. Four of those look up the two tokens in two time buckets, which the 44-minute bound on a retry needs. Nothing was changed.

## Pages and batch reads

The calls a second of `breadth` on a quiet 32-core machine, with 3 API and 6 store nodes, 8 clients and 1.5 s for each case:

| Case | 0.2.0 | fb7e14d | fb7e14d, with nodes free to use any core |
|---|---|---|---|
| TransactGetItems of 100 | 3,026, 4,440, 4,842 | 4,558, 4,288, 4,556 | 4,835, 4,272, 4,269 |
| Query of a 1 MiB page | 543, 614, 634 | 505, 445, 451 | 478, 452, 436 |
| Scan of a 1 MiB page | 642, 640, 649 | 538, 535, 531 | 520, 487, 483 |
| Scan, counted | 921, 870, 885 | 811, 772, 718 | 679, 669, 709 |

TransactGetItems is no longer slower. For pages, the guess was that 0.2.0 gave each node one more core, and the last column refutes it. With one client, one API node and one store node on a busy machine, a counted page took 6 ms in both 0.2.0 and 1e59245.

Three things were changed:

- **Later reads of a page are sized by the rows so far.** Rows are larger than their items, so each read left a remainder. A counted page took 4.0 serial reads, and now takes 2.8. (The commit's message says up to seven; that count included background reads.)
- **Query and the batch reads use pooled buffers,** as Scan did. A pooled buffer is now less than twice its response.
- **A scan reads ahead across small ranges.** Load splits cut a table of 50 large items into seven or more ranges, and its counted Scan fell to 4,300 to 6,100 calls a second, against 0.3.0's 9,100 to 9,400. An empty table with many requested splits had the same cliff. After a round of ranges under 4 KiB, a scan now reads 4 KiB from each of the next 7, and then 15. 48 small ranges take 6 simulated round trips with the read version, instead of one each. It waits for those pages [only if it needs their rows](bugs/read-ahead-outage.md).

Those changes [close most of the gap](#result) to 0.2.0, but its cause **is still not known.** It appeared only with several clients, at less CPU time for a page, so the next suspect is that a loop encrypts and decrypts all large replies of its node.

All 75 cases then ran against 0.3.0 for 0.6 s each, three times alternately, at feadf09, which lacks the read-ahead. The host withheld up to 43 CPU-seconds of a 40 s run, so this compares each build's best run:

| Cases | Ratio to 0.3.0 |
|---|---|
| Writes of small items | 1.0 to 1.4 |
| Point and batch reads of small items | 0.92 to 1.4 |
| Metadata reads | 0.91 to 1.2 |
| 1 MiB pages of small items | 0.83 to 0.93 |
| Pages of large items, returned; BatchGetItem of 10 | 0.86 to 0.92 |
| Scans of large items, counted or filtered | 0.65 |

So some cases were slower than in 0.3.0. For the last row, the cause was the splits above.

## Result

1e59245 and d66b3a4, which also has [the store's cuts](store-cpu.md) and a higher threshold for splits of small ranges, ran alternately on a quiet 32-core machine. `test/measure/gate-rate` used 8 cores and HTTPS. It tried only two of 40,000, 48,000 and 56,000 calls a second, for 8 s each, which is too short for steady compaction. No answer was wrong. The pages ran as above, for 1 s each.

| | 1e59245 | d66b3a4 |
|---|---|---|
| Payments a second inside the gates | None, none, 5,415 | 5,413, none, 6,574 |
| Payments per CPU-second at 48,000 calls a second | 911, 1,106, 1,134 | 1,114, 1,037, 1,231 |
| Read p99 there, in ms | 262, 14.3, 14.3 | 17.9, 19.5, 7.9 |
| Query of a 1 MiB page, calls a second | 463, 507, 573 | 610, 579, 621 |
| Scan of a 1 MiB page | 492, 493, 556 | 609, 578, 666 |
| Scan, counted | 707, 710, 821 | 856, 815, 954 |
| Scan of large items, counted | 9,769, 10,161, 10,887 | 9,366, 9,417, 10,139 |

Pages of small items gained 8 to 32% in each pair, and are 1 to 5% below 0.2.0's medians from another machine. The counted Scan of large items is 4 to 7% slower. The gain in `peak` is inside the spread of the runs, and far from 8,100 payments a second.

## What stands in the way

No part has a cost of its own to remove. The same logic takes [14 µs in a tight loop and 59 µs after a sleep](event-loop.md#problem), so most of the excess is paid once for each wake-up of a loop, probably in cold code, and only larger batches spread it. Those cost latency. The kernel and TLS alone take a third of the time.
