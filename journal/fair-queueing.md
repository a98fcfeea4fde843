# Fair queueing instead of a pacer

## Problem

0.3.0 made every call above 64 KiB of cost bulk, which 13 actions or 100 rows reach. Its [pacer](admission-control.md#030-a-simpler-pacer) multiplied their rate by 0.7 whenever small calls were 20% slower than a baseline, and otherwise by 1.03. Noise in 8% of the intervals thus held it at its floor of 16 MiB a second. With half of four cores idle, carts of seven sellers got 578 to 655 of 1,200 a second, pages of 100 items 479 to 518 of 1,000, and payouts of 100 accounts 74 to 89 of 200, with medians of 1.5 to 4 s. With `priority = "high"`, which skipped the pacer, all got their rate.

Small calls shared one FIFO queue, so a flood of reads delayed payments. At full size, calls to one overloaded range filled every API node's slots, and one storage node served 62,000 reads a second while it refused 300,000 repetitions.

## Design

| Resource | Its measured queue | Response |
|---|---|---|
| The store | All slots are taken | Start-time fair queueing over (access key, operation), charged with each flow's mean cost |
| An event loop | A request has waited 5 ms to be read | The same order. Calls start in rounds of 1 MiB, each of which follows the loop's queued jobs, so it needs no limit or timer |
| Memory | A bulk call does not fit | The same order within each class |
| Threads, cores and storage nodes | A timer on the loop is 2 ms late, or reads report a mean wait of 2 ms | Batch work shares a rate: times 0.7 for each such probe, times 1.05 for any other, every 4 ms |
| One range | All replicas report a wait of 20 ms for a thread | Its reads wait in a bulkhead, without a slot |

Nodes no longer tell each other about their load. They exchange reports only while a configured rate limit applies to their calls.

## Options

| Option | Verdict |
|---|---|
| Skip the pacer for moderate calls, and keep the rest | Not built. Floods of reads and the baseline's noise would remain |
| Lower the slot count while the loop has a queue | Not built. 96 slots instead of 512 [cost a fifth of the capacity](overload.md#what-each-change-gained-and-what-failed), and a stall needs the slots at once |
| A window of cost in flight for batch work | Not built. A slow upload would hold it on an idle node, and it can limit neither one very large call nor a job, which pays after its step |
| Refuse reads of an overloaded range at once | Not built. When the whole store is overloaded, that refuses payments as often as the flood |

## Results

A quiet 32-core machine ran five clusters at a time, three times for each commit, alternately: 35fd426 with the pacer, and 69dd738. Its disk and host still added stalls. Payments were checked, with no violation. Latencies are in ms.

| 2 API and 3 store nodes and the generator on 4 cores, 5 s | Pacer: calls a second | Median | Now: calls a second | p99 |
|---|---|---|---|---|
| 1,200 carts | 768, 553, 813 | 1,125 to 1,826 | 1,200 | 43, 46, 48 |
| 1,000 pages, beside 2,000 payments | 657, 656, 629 | 359 to 394 | 1,000 | 14, 95, 12 |
| 200 payouts, beside 2,000 payments | 69, 69, 70 | 2,545 to 2,587 | 200 | 86, 29, 64 |

In a flood, 8,000 connections offered twice what 512 had just got, beside 1,000 writes a second with the same access key.

| Limit | | Writes' median | Writes' p99 | Refused, unknown or lost attempts of 8,000 | Reads, in % of the capacity |
|---|---|---|---|---|---|
| An API node on one core; `GetItem` | Before | 303, 221, 217 | 1,442, 377, 336 | 0 | 110, 88, 88 |
| | Now | 53, 49, 55 | 139, 168, 172 | 0 | **74, 68, 65** |
| 3 store nodes on one core; `BatchGetItem` of 50 | Before | 1,114, 1,081, 983 | 3,473 to 3,670 | 1,837, 1,747, 1,390 | 137, 91, 72 |
| | Now | 111, 106, 104 | 434, 344, 303 | 0 | **75, 65, 89** |

So **the goodput of a flood missed 90%.** In the second case the served reads were 3,811 to 4,417 a second against 4,293 to 5,319, while all writes were served too. In the first, a call was woken three times. It is now woken once, and admission takes about 8% of the profile. On a busy machine that gave 19,600 to 34,700 reads a second in six runs (mean 28,400, which is 83% of the mean capacity), and 0.3.0 gave 26,600 to 33,200 in five (mean 29,100). Once that machine was calmer, three alternated runs gave 86, 90 and 92% for e2c4425, with a write median of 36 to 43, and 92, 93 and 106% for 0.3.0, with 193 to 229.

`test/measure/overload api-limit`, which offers `peak` at three times the capacity, kept 93, 93 and 86% of the calls, against 94, 101 and 91% before. It precedes the single wake-up too. `peak` at 15,000 calls a second did 769, 904 and 821 payments per CPU-second, against 783, 893 and 877.

Beside the 13 bulk loads no attempt of 2,200 calls a second was refused. **But their tail is longer.** Each load ran for about 5 s, so its start is within the p99. The quiet write p99 was 6 to 21.

| Load | Write p99 before | Now |
|---|---|---|
| `large-gets` | 13 to 22 | 76, 70, 197 |
| `unread-responses` | 14 to 20 | 23, 52, 147 |
| `scans`, `batch-gets`, `large-transactions`, `condition-checks`, `list-conditions` | 9 to 27 | 35 to 78 |
| The other six | 9 to 24 | 11 to 46 |

The pacer bought that by idling: in one run it left `scans` 10 pages a second. On a busy machine, single runs gave 31 pages a second before and 182 now.

With one API and three store nodes on two cores, beside 3,000 calls a second, a backfill of 100,000 items took 2.5 to 3.9 s against 3.1 to 3.5, with a write p99 of 16 to 19. Their expiry took 8.7 to 11.6 s against 6.2 to 7.1, with a write p99 of 62 to 147 against 36 to 254. Where other processes saturated those cores, neither finished in 8 and 14 s: a queue for the CPU holds batch work at its minimum, whoever causes it.

The bulkhead's own gain is from simulated time (`TestOverloadedRangeDelaysOnlyItsOwnReads`): a range that serves 1,500 reads a second gets 3,000. The first two rows cover 4 s from the onset. The last covers 5 s, but its latency and refusals omit the first 2.

| | Other ranges' reads | Successful calls to the range, a second | Refused reads |
|---|---|---|---|
| No bulkhead | 60% failed | 360 | 96,000 |
| The bulkhead alone | None failed | 520 to 580 | 4,000 |
| With reads spread by queue length, and late hedges | None failed; p99 8 to 16 ms | 1,450 to 1,510 | 0 |

## What failed on the way

1. **The loop's turn before the slot.** A flood moved into the slot queue. Each call that ended then started another at normal priority, and new requests waited 150 ms to be read. Writes had a median of 110 to 150 ms; with the slot first, 50.
2. **Charging batch work only as it grows.** 50 low-priority calls passed at 1 KiB each, and then grew together: a simulated p99 of 95 ms. A call now counts as its flow's mean until it ends.
3. **Marking a node as overloaded only at 20 ms.** The bulkhead removed the queue, the mark expired, and the flood returned. A wait of 2 ms now prolongs it.
4. **Cutting the bulkhead to its current use.** One brief stall would have left 16 reads in flight on a healthy node. The limit now takes about a second to fall.

## The start of batch work

Batch work first started without a limit, and got its share every 10 ms. In the pacer's simulated test, payments then had a p99 of 106 ms in the first 5 s and 16 ms afterwards, where the pacer allowed 12. Now it starts at 64 MiB a second beside interactive calls, grows by 15% for each probe until one finds a queue, and is probed every 4 ms. Both figures are 10 ms, and batch work has 83% of the resource instead of 80% (`TestBatchWorkKeepsPaymentsWithinTwiceTheirQuietLatency`).

On a busy machine, with 2 API and 3 store nodes on two cores and three alternated runs, only `scans` showed a gain:

| Load | Write p99 before, ms | After |
|---|---|---|
| `scans` | 184, 442, 90 | 30, 32, 225 |
| `large-gets` | 34, 32, 41 | 26, 35, 41 |
| `batch-gets`, which is interactive | 84, 125, 100 | 100, 80, 102 |

With both generators on one core, `scans`, `large-gets`, `batch-gets` and `large-transactions` gave 35, 45, 111 and 121 before in one run, and 40 and 44, 82 and 33, 92 and 82, and 180 and 135 after in two.

## What remains

- The 13 loads have not run on a quiet machine since batch work starts with a limit. Loads of interactive calls have no such limit, so their tails remain.
- An API node with only batch work [could not know of payments elsewhere](bugs/batch-only-node-does-not-yield.md) until [the heartbeat](api-heartbeat.md) told it. That and the bulkhead are not measured on separate machines.
- `BatchGetItem` is interactive, so 200 clients keep their whole cost in the store's queues.
- All overloaded ranges share one bulkhead.
- Under CPU overload, new connections are shed without regard to their access key, which is not known yet.
