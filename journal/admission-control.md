# Admission control by cost

[Fair queueing](fair-queueing.md) has replaced the pacer of this file. Costs and the memory budget remain.

## Problem

0.1.0 counted calls and body bytes, and treated a 16 MB Scan like a payment. On 2 API and 3 store nodes with 6 cores, beside 300 payments a second, three runs of 12 s each gave:

| Load beside the payments | Write p99 (ms), quiet to loaded | Refused or unknown attempts | Elections | API node's memory (GB) |
|---|---|---|---|---|
| 400 Scans | 9 to 57, then 5,600 to 11,000 | 6,700 to 30,600 | 2 in 3 runs | 2.9 to 3.8 |
| 32 transactions of 4 MB | 9 to 57, then 1,800 to 4,300 | 5,100 to 8,200 | 0 | 2.8 to 3.0 |
| 1,000 reads of 400 kB | 8 to 74, then 3,600 to 9,200 | 700 to 20,700 | 1 in 3 runs | 3.3 to 4.4 |

The bulk loads suffered too. Every large read was repeated on the other replicas after 100 ms, and its reply shared a connection with small ones.

## Options

| Option | Verdict |
|---|---|
| A fixed share of threads or slots for bulk calls | Not built. It idles capacity when bulk work is alone, and does not see the store's disks or network |
| A controller at each resource, on its own queueing delay | Not built. It needs one for the API node's CPU, the network, the logs, the applier and the disks, each with a threshold that suits some machines only |
| One controller on the API node, driven by the latency of small calls | **Built.** That latency is the quantity promised, and it covers every resource |

The controller sets a rate of cost, not a concurrency, because one 4 MB transaction at a time can already be too much. Memory is a separate, fixed budget. The store got only what the API node cannot do for it: separate connections, a window for each node, a hedge budget, and shedding by size.

## What failed on the way

Each of these first failed in the simulated-time test of `internal/admission`, or in a real run.

1. **A baseline learned whenever this node has no bulk call.** Another node's bulk work gets into it. Quiet intervals now count only after 1.2 s in which no node has reported bulk work.
2. **No baseline under constant bulk work.** Started under load, the test's p99 stayed at 111 to 427 ms against a quiet 6. Hence the minimum rate until a baseline exists, and the pause that all nodes take together. A pause that a backlog outlasted gave the same result, so a pause can at most double the threshold.
3. **Pacing a node that has only bulk calls by the others' reports.** The reports are up to a second late, so each overshoot delayed a second of calls: p99 was 13 to 88 ms in most runs. Slower growth near the last limit fixed that, and left bulk calls 3 to 6% of the resource instead of 50%. Small reads of the node's own give it a local signal, and removed that special case.
4. **A threshold of at most three times the baseline's p90.** On a busy machine the quiet p99 is above that, so bulk work never left its minimum rate. One short pause also understates the tail, so it now replaces the baseline only if that is plainly wrong.
5. **A fixed wait before a refusal.** 400 Scans were refused and retried in waves, and each wave's first reads delayed payments. The wait now has jitter.
6. **A call keeping its first queue.** Scans entered as moderate calls and then left that queue in debt. A call that grows large now queues again.
7. **Pacing every stream backlog.** A busy shard's consumer got 14,000 records a second, less than a hot account writes, so it could never have caught up. A page now waits at most half of the time in which the last one was written.

A threshold of 1.5 times the baseline's p99 (ed14c19), on a quiet host, kept write p99 within 1.9 times its quiet value in 32 of 33 runs; `list-conditions` once reached 2.7. But Scans, batch reads and large transactions stayed at their minimum rate, such as 4 to 5 pages a second. With 1.75 times and a longer credit (e7edab6), on a noisy host, Scans got 35 to 251, and write p99 was within twice its quiet value in 36 of 39 runs. The hosts differ, so this does not isolate the change. Alone and with 400 clients, ed14c19 scanned 576 to 801 pages a second and 0.1.0 16 to 129.

The store's changes and the controller went in one after the other, but were measured only together. The bulk loads alone are not paced, so their gain at high concurrency in the manual of 0.2.0 comes from the store's changes and the memory budget.

## What remains

- **`unread-responses` overloaded a fifth of the full cluster** (4648397, one run, 20 s for each load): write p99 was 4.6 s, and 27,849 calls failed. The cause was not found. A guess: its 34 reads of 16 MB start within milliseconds, on the three replicas of one small table, before the pacer has a measurement, and each node admits its first large call at once. The figures of that run's quiet step and of `scans` and `large-gets` were lost.
- With one thread per node, one page or large transaction occupies a node for several milliseconds. The rate then stays near its minimum, and the latency is held by having few such calls, not by overlapping them.
- A cost is bytes. Lists of very many tiny elements take more CPU time per byte than the cost says, which the controller corrects only above its minimum rate.
- Bulk reads that wait for a storage node's slots each hold one of its 1,024 read workers. At 12 per API node, that matters from about 80 API nodes.

## Background jobs

Enabling Time to Live on 1,000 empty tables made 16,000 jobs, each claimed after listing all of them. A backfill now starts as one job of its own kind, which finishes a small table or divides itself, and the newest is claimed first. The coordinator also scanned 16 ranges of every such table each second; it now checks 16 tables a second.

## Lazy deadlines

The API node's connections no longer postpone their deadline changes. That removal has no measurement of its own; it is part of the comparison of `peak` with 0.1.0.

## 0.3.0: a simpler pacer

The controller above stayed at its floor under any load: a backfill did 72,000 items a second when idle and 1,600 at 15% load. Its debt also made an idle node throttle. The histograms, the common pause and the probe reads are gone. The signal is now the mean latency, the baseline rises only while no node could lower its bulk rate, and jobs have a fixed rate that only congestion lowers. With the slot queue and the connection budget added, the package went from 1,596 to 1,521 lines.

| Tried | Result |
|---|---|
| A baseline that rises whenever this node has no bulk work | In simulated time, a dedicated bulk endpoint raised the others' p99 from 6 to 111 ms |
| Slower growth for a node that follows reports | 7 to 42 ms, depending on the reports' timing. A cap of 128 MiB a second keeps it under 10 |
| Jobs at 96 MiB a second | 500,000 items took 4.9 s idle and 19.1 s at half load, with write p99 at 15 ms |
| **Jobs at 160 MiB** | 6.8 s and 15.5 s, with write p99 at 35 ms. One run each, on one-core nodes |

Beside 2,200 calls a second on four cores, none of the 13 bulk loads caused a refused attempt. Write p99 went from 3 to 6 ms to 5 to 13, except beside `condition-checks` (56) and `large-transactions` (1,081), where one generator core also built the bulk requests. With two, `large-transactions` gave 360 ms, and 303 on 0.2.0. The mean protects the tail less than the old histogram did: p99 rises up to four times instead of twice. `unread-responses` gave 6 ms; it was not repeated on separate machines.

## The end of pacing

A node's activity took 0.3 s to decay, and its report stayed valid for up to 2.5 s, so an idle cluster paced bulk calls. A node now checks every 20 ms whether its small calls have stopped, and reports each change at once. A gap does not count while calls are running, as in a stall, or if such gaps are usual. [Breadth](cost-0.3.0.md#later-changes) has the gain.

At first only `scans` was repeated beside payments, once, for 6 s, with everything on four busy cores. No attempt was refused. Write p99 went from 12.3 to 14.6 ms with the change, and from 9.5 to 11.3 without it; read p99 from 4.6 to 5.9, and from 3.0 to 4.6. The rate of Time to Live under load is not measured.

## Partial latency samples

A node with few small calls needs about 400 ms for a sample of 40. Four such nodes raised their bulk rates in phase, and passed saturation before any had a sample. A slow partial sample now suspends the growth, and lowers the rate once it would make a full sample slow. In simulated time, p99 exceeded its limit of 12 ms in 37 of 384 runs before, and in none of 656 after. Its own gain is not measured on real processes.

All 13 loads then ran three times on ae7ccaf, four clusters at a time on a quiet 32-core machine. No attempt was refused, and there was no election or violation. Five loads often doubled a p99:

| Load | Write p99 (ms), from 6 to 9 | Read p99 (ms), from 2 to 4 |
|---|---|---|
| `condition-checks` | 41, 16, 15 | 20, 7, 7 |
| `long-numbers` | 22, 18, 21 | 13, 12, 15 |
| `large-transactions` | 22, 23, 19 | 7, 7, 6 |
| `list-conditions` | 20, 20, 20 | 6, 6, 6 |
| `expiring-tables` | 12, 12, 12 | 10, 9, 9 |
| The other eight | 9 to 12 | 4 to 5 |
