# The store node on the event loop

## Problem

About 60% of a store node's CPU went to thread wake-ups, socket writes and syncs. Each message woke a reader, a goroutine of its role and a writer, and each sync one more. At 3,000 calls a second three nodes switched threads 32,000 times a second, 78 times for each payment. [The design](../docs/design/store-loop.md) runs that work on one thread.

Unless stated, figures are from `lamina cluster` with 2 API and 3 store nodes, which share 4 cores with the generator, on a busy 32-core virtual machine: `peak`, 50,000 accounts, 7 s, three alternating runs. Such runs reach no compaction. The machine has no instruction counter, and its CPU times vary by 15%.

## Each step, at 10,000 calls a second

| Build | Store cores | Thread switches a second | Read p99 (ms) |
|---|---|---|---|
| 0.2.0, which saturates the 4 cores | 1.46, 1.49, 1.45 | 21,000 | 64, 109, 172 |
| Connections, commit log and sequencer on the loop (cda305d) | 1.50, 1.36, 1.52 | 15,000 | 42, 44, 27 |
| ... and small reads and applies (a06b489) | 1.30, 1.29, 1.23 | 8,900 | 39, 19, 26 |
| ... and aligned ticks at light load, with shared log writes (c433a49) | 1.04, 1.03, 1.02 | 6,800 | 43, 18, 24 |
| ... and spare processors, among other changes (a52f02a) | 0.98, 1.16, 1.13 | 8,300 | 9.7, 9.0, 9.5 |
| The same with buffered writes and syncs on goroutines | 1.39, 1.47, 1.42 | 19,400 | 39, 74, 22 |

The first step shows no gain in cores. Our reading is that a saturated 0.2.0 sends fewer, larger messages, while a faster store makes its clients send more. Direct writes save 24% of the processes' time; the kernel's completion work is not counted in that.

## Direct writes

One write of 8 KiB every 1.5 ms from a C program, on ext4 without a journal, in µs of the caller's CPU and of latency:

| | Allocated space | Written space |
|---|---|---|
| `pwrite` and `fdatasync` | 128 / 408 | 111 / 370 |
| Direct `pwrite` with `O_DSYNC` | 126 / 407 | 89 / 321 |
| AIO, waiting for the result | 76 / 434 | 53 / 265 |

So direct I/O on a thread of its own would have gained little. `RWF_NOWAIT` refused none of 1,200 writes. It does not cover the file's time stamp in a journal, so the submission is a job of its own that the loop's stall guard can abandon. XFS and journalled ext4 were not measured; where `RWF_NOWAIT` refuses a write, it costs a goroutine as before.

Starting each write on a new page would avoid rewriting acknowledged bytes, and both formats allow gaps. But a Raft segment would then hold 128 writes, and the page cache had always rewritten that page too.

## Light load

At 3,000 calls a second nearly every call had its own messages, and each node made 1,000 syncs a second. A rule by call rate would have slowed a few sequential callers several times over. Independent callers differ from those in the spread of their concurrency, so the client aligns its ticks when it sees that spread.

| | Payments per CPU-second of all servers | Pay p50 (ms) | Write p99 (ms) |
|---|---|---|---|
| 0.2.0, in an earlier series | 166, 164, 161 | 4.7, 4.5, 4.5 | 19, 21, 18 |
| Without that rule | 250, 217, 242 | 2.8, 3.5, 3.0 | 10, 18, 11 |
| With it, but no wait for a burst's other batches | 320, 279, 257 | 5.5, 4.6, 6.1 | 11, 15, 13 |
| **Both** | 313, 409, 358 | 3.8, 5.5, 4.5 | 8.7, 49, 9.2 |

The first version asked for a peak of twice the mean. It switched off as soon as the longer tick had raised the mean, and gave 236, 252 and 250 here, and 216 to 241 with the servers on 8 cores of their own. The final rule has not run on 8 cores.

### Longer ticks and batch intervals: a miss

The goal was 25% less CPU at 3,000 calls a second. We guessed that the rule often switches off, because it needs 400 samples a second and a tick of 2 ms gives at most 500. A lower threshold gained nothing. Each row adds to the one above. The last two apply below a mean of 32 concurrent calls. The runs had 10,000 accounts and lasted 4 s.

| Change to 7e69796 | Server cores | Write p99 (ms) | Read p99 (ms) |
|---|---|---|---|
| **None** | 1.29, 1.40, 1.37 | 16, 14, 15 | 6.3, 4.2, 9.7 |
| The rule stays on down to 150 samples | 1.26, 1.47, 1.41 | 15, 12, 14 | 5.9, 3.9, 5.6 |
| ... and a batch every 8 ms instead of 4 | 1.26, 1.46, 1.28 | 19, 19, 17 | 5.6, 8.7, 7.2 |
| ... and a tick of 4 ms instead of 2 | 1.23, 1.37, 1.13 | 18, 18, 22 | 8.4, 10.0, 11.0 |

None was kept. Only the last saves CPU in every round, 2 to 17%, and its reads reach the gate. These variants have not run on 8 cores.

## Idle: a miss

The goal was 0.1 core for the cluster. It uses 0.12 to 0.18, where 0.2.0 beside it uses 0.16 to 0.23. The sequencer now sleeps through ticks without effect, and sends idle records with its heartbeats. What remains is about four thread switches of the Go runtime for each wake-up. Rejected, from single runs side by side:

| Change | Store cores before | After |
|---|---|---|
| Wait 0.5 or 1.5 ms outside the scheduler before parking | 0.098 | 0.104 to 0.107 |
| Never park | 0.139 | 0.133 |
| Stop the stall timer during long sleeps | 0.098 | 0.093 |
| Idle records every 200 ms instead of 50, which also slows the detection of a silent sequencer | 0.138 | 0.116 |

Three later rounds of 5 s ran these side by side:

| Change to 7e69796 | Cluster cores |
|---|---|
| **None** | 0.140, 0.110, 0.124 |
| Stop the stall timer before a sleep with a timeout of 20 ms or more | 0.128, 0.102, 0.122 |
| ... and end each `wait.Sleep` of a multiple of 100 ms on a multiple of 100 ms of the wall clock | 0.126, 0.098, 0.112 |

Each gains 0.002 to 0.012 core, at a resolution of 0.002 for each of five processes. Neither was kept, because each has an unmeasured cost. A busy loop without a near timer would reset a runtime timer at every wake-up, and all nodes' reports would reach the leader at once.

The code has these periodic wake-ups of a second or less:

| Node | Interval | Work |
|---|---|---|
| Store | 50 ms | Raft heartbeat and idle order record |
| Store | Up to 100 ms | Check of the order source's silence |
| Store | 200 ms | Report; placement plan |
| API | 100 ms | Admission control; load exchange |
| API | 500 ms | Reload of files; check for stalled connections |
| API | 1 s | Job polls, hot item heartbeat, index bucket growth, sweep scheduling, status sample |
| Store | 1 s | Checks for removal and handoff |
| Both | 20 and 25 ms after activity | The loop's stall timer and sweep |
| Both | 250 ms | `prefaultHeap` |
| Both | 500 ms | Monitor of each outgoing connection |

## Why p99 left the gates with idle cores

- **Two processors for each node.** `lamina cluster` gives five nodes on 8 cores `GOMAXPROCS=2`. A flush beside a compaction or a collection takes both, and everything else waits for time slices of 10 ms. Store nodes now have spare processors. The first table has their likely gain, together with the next item; two pairs of runs with that change alone were too noisy to tell (read p99 23 and 10 ms against 13 and 18).
- **Closing a Pebble snapshot waits for any sync of the manifest,** and the applier did that after each flush. The simulation found it, as a blocked loop.
- **Reads stay in their zone,** so with two API nodes the third store node serves under a tenth of them. At 53,000 calls a second the other two loops are busy about 80% of the time.
- **The kernel queues threads behind each other while cores idle.** With two of four cores idle, a store node waited in run queues for 100 ms of each second. On 8 cores, preemption was the largest cause of jobs over 2.5 ms. Pinning the processes on 4 cores changed nothing, and `GOMAXPROCS=4` for API nodes cost 3 to 5% with no clear gain. This is not fixed.

On 8 cores with a million accounts the cluster answered 7,135 and 7,207 payments a second, at 1,369 and 1,263 per CPU-second, with 325 to 365 µs for each in the store. **Both runs failed the gates**, with read p99 of 129 and 262 ms. A third fell over a second behind, and in three more the host withheld most of the CPU.

## Cold reads

A read on the loop uses `RWF_NOWAIT`, which starts the disk read and fails. At first a goroutine then took over the call. Repeating the operation on the loop gives the overlap of asynchronous direct reads without buffers of our own, and keeps the page cache.

One store node with 600,000 accounts and a cache of 64 MiB, whose tables were dropped from the page cache every 200 ms, at 5,000 calls a second. The repetition is the prototype of cc7b26d.

| | Store cores | Thread switches a second |
|---|---|---|
| 0.2.0 | 0.96 | 9,200 |
| A goroutine takes over | 0.84, 0.97 | 9,000 |
| **Repeated on the loop** | 0.73, 0.76 | 3,700 |

Asynchronous direct reads, for which an earlier prototype measured 7 to 11%, were therefore not built.

## A hot key's old values

In `hot-account` at full size, single storage nodes used 3.3 cores for 30,000 reads a second, and stopped reporting for seconds. A read at an old version followed its key's chain in the write buffer through every later write. Slow reads made versions older, and so reads slower. A thousand read goroutines then stood before the loop and the reports in the scheduler's queue.

The chain now has one entry for each order record. In `BenchmarkReadOfAHotKey` a read takes 2.5, 2.9 and 2.3 µs instead of 3,900, 1,200 and 740. At most four calls for each core execute on goroutines.

## What remains

With a million accounts and one store node, reads take 37% of the node, applies 11% and the flush 4%, nearly all in cache misses. Pebble's point reads and the scans take 13% each. On separate machines 41% of a log node is the compression of slices.

| Rejected | Result |
|---|---|
| Huge pages for the block cache | 48 and 39 µs against 50 and 41 in `BenchmarkPayments`. A first access would stall the loop |
| A loop for each role | Not built. The roles share connections, so each message would wake a second thread. Reads overflow to goroutines instead |
| A size-tiered engine, in an earlier prototype | It saved 47% of a storage node on large data. At seven times memory the store took 834 to 868 µs for each payment with it and that prototype's loop, against 2,098. It could not restart, copy or scrub |
| At most one turn each millisecond, in that prototype | 18 to 20% less CPU for 4 ms more latency |
| Hash chains in the write buffer, or a row cache, in that prototype | 0 to 3% |
