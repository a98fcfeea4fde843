# The store's CPU time for each payment

## Problem

On 8 cores a payment took about 355 µs in the store, against an estimated floor of 158. The latency gates were lost with
idle cores, mostly during flushes. [Self-clocked messages](self-clocked-messages.md) had added cost at moderate loads.

## Method

2 API and 3 store nodes ran `peak` over HTTP on 8 cores of a quiet 32-core virtual machine, with 300,000 accounts. The
figures are the store processes' CPU time for each payment, divided by the stacks of `perf`. The machine has no
instruction counter. An execution trace counted the goroutine wake-ups, and found the second and third rows below.

## Each change

1e59245 against 9e724ef, at 44,000 calls a second, in the quieter of two pairs. Each change has its own part of
the profile, which gives its gain. The sample had no flush.

| Change | Part | µs before | After |
|---|---|---|---|
| A node's messages to itself stay in memory. With three nodes, those are all slices and order records | TLS, sockets, framing | 89 | 61 |
| ext4 refused `RWF_NOWAIT` for a write that continues from a written page into an unwritten one. So 0.16 of a payment's 0.23 log writes took a goroutine, which also synced again. Allocated space now needs no flag | Disk | 37 | 20 |
| A woken loop preempted its waker, blocked on the waker's mutex, and resumed on another thread, 150 times a second | Go scheduler and thread settings, with the previous row's goroutines | 31 | 15 |
| The write buffer's key comparisons overlap across 32 keys, and a search loads 5 cache lines of a node instead of 15 | Inserts | 59 | 51 |
| All, in two clusters | | 394, 366 | 318, 310 |

Context switches fell from 2.6 to 1.2 for each payment. These have other measurements:

| Change | Method | Before | After |
|---|---|---|---|
| A flush prefetches entries without waiting | Profiles on a busy machine, µs | 17, 18 | 8 |
| The heap keeps its peak. The runtime had returned a buffer's pages after each flush, and the next faulted them in, for 13 to 42 µs | MB that three nodes returned in 110 s at 6,000 calls a second | 329 | 9 |
| Range boundaries are searched by their first 8 bytes. That search was 10% of a log node and 4% of a storage node | `BenchmarkSearchOf3000Keys`, ns | 158 | 47 |

Flushes run at a lower priority, and large batches share a log write. Neither has a measurement of its own, except that
order records fell from about 0.9 to 0.66 for each batch at 44,000 calls a second.

## Result

1e59245 against 10a1186, three times alternately, in steps of 3 to 10 s. The second also has changes to the API nodes. No
answer was wrong. These runs are too short for steady compaction.

| Calls a second | | 1e59245 | 10a1186 |
|---|---|---|---|
| 3,000 | Store µs | 4,515, 4,205, 4,101 | 3,518, 3,401, 3,329 |
| | Write p50 / p99, ms | 2.8 / 7.0, 2.3 / 6.0, 2.2 / 7.0 | 2.0 / 4.5, 1.9 / 5.8, 1.8 / 3.5 |
| | Read | 0.6 / 3.1, 0.5 / 3.0, 0.5 / 3.3 | 0.5 / 2.4, 0.5 / 2.4, 0.4 / 1.5 |
| 8,000 | Store µs | 2,271, 2,204, 2,131 | 2,153, 2,108, 1,961 |
| | API µs | 1,353, 1,286, 1,187 | **1,411, 1,400, 1,254** |
| 20,000 | Store µs | 679, 743, 645 | 568, 553, 399 |
| | Version rounds for each payment | 0.51, 1.0, 0.79 | 0.65, 0.63, 0.51 |
| 44,000, the mean of two steps | Store µs | 387, 330, 335 | 278, 274, 256 |
| 54,000 (7,300 payments) | Store µs | 380, 290, 282 | 239, 232, 233 |
| | Write | 23 / 76, 9.2 / 19, 8.4 / 16 | 7.8 / 18, 7.7 / 16, 7.7 / 19 |
| | Read | 8.7 / 58, 2.9 / 10.0, 2.8 / 7.3 | 2.9 / 9.5, 2.9 / 8.4, 2.9 / 10.2 |

The tick now follows the calls that a full tick would gather: the lesser of their recent peak and their arrival rate.
That took the version rounds at 20,000 calls a second from 1.2 back to 0.6.

## Wrong guesses

- **That the write buffer would get twice as fast.** `BenchmarkPayments` showed no gain at all (14.7 to 17.4 µs against
  14.9 to 18.6). An insert takes 440 ns in large steps and about 950 in small ones, and its profile is flat.
- **That faster code would lower the cost at every load.** At 20,000 calls a second the first changes left the store at
  700 µs and raised the API nodes from 650 to 750. Replies came sooner, so fewer calls were in progress, and that count
  set the tick. Version rounds rose from 0.5 to 1.2 for each payment.
- **That a loop's busy share tells a light load from a heavy one.** A store loop is 33% busy at 3,000 calls a second and
  47% at 44,000. The log's wait now also follows the size of a batch.

## Rejected

| Idea | Why |
|---|---|
| Recycle the write buffer's chunks | Rows are read without a copy, so one missed reference would be a wrong answer. Keeping the heap's size saves the same page faults |
| MinLZ for stream files | It would save about 15 µs, but a day of stream records is larger than the tables |
| Keep stream records and tokens out of the tree | Not built. Stream records already descend along cached paths, and a flush must sort the tokens anyway |
| Nice 10 for every flush | A flush that fell behind once refused commits. It now takes 7 levels, and none [for a while](bugs/background-flush-stalls.md) after a late flush |

## What stands in the way

- **Wake-ups.** At 3,000 calls a second a payment causes 36 context switches and 3,900 µs, half of it in the kernel. Only
  waiting would reduce those, and it would cost the latency that self-clocking gained.
- **Moderate loads.** 8,000 calls a second take 3.5 to 3.9 cores, and 20,000 only 2.2 to 3.2. With about ten concurrent calls the
  tick is still short, to protect callers that wait for their previous call. The client cannot yet tell the two apart.
- **Three replicas** each insert, compress and write the same 18 keys. The inserts alone take 51 µs.
- **Pebble's table writer** wakes a goroutine for each block, which is a tenth of a flush.
