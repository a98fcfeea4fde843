# One queue's rate: only the evaluation is serial

## Problem
`lamina bench --workload transfers` sends every payment through one queue. On 32 cores, with 3 API and 6 store nodes over HTTPS, `01a7822` committed 9,400 to 13,000 a second, whether 15,000, 25,000 or 50,000 were offered (four runs of 10 s; the host withheld 1 to 7 cores). The servers used about 8 cores.

The queue's goroutine started a group every 50 to 80 ms. In the profiled run:

| Step | For each group | Why |
|---|---|---|
| Computing | 28 ms | Binding, assignments, evaluation and encoding: 40 µs for each call that committed |
| Waiting | 40 ms | A read of 4,000 keys, and then a fresh read version if any call was a replay |
| Repeated | Half of the read | A group read 1,365 calls, but only about 700 fitted in 4 MiB |

Three suspects were not the limit. The second parse runs on each forwarded call's own goroutine, the owner's loops were under 40% busy, and 4,096 adds in a commit gave no gain.

## Changes
| Change | Effect |
|---|---|
| Each group has a goroutine, and waits for its predecessor only between its read and its evaluation. It has at most 1,024 actions, and 12 may be in flight. A forwarded call is bound before it is queued (`7e87a5a`) | No wait is serial. Serial CPU time fell from about 33 to 26 µs a call |
| An item's head and index entries are written once for a group (`d3509f8`), and no add is planned for an item that the group uses exclusively | 21 µs a call, which would allow 47,000 calls a second |
| A probe waits twice as long as the owner's last call took (`c9bc9f1`) | In single overloaded runs, 5 suspensions and then none |

The CPU times are from single profiles on four busy cores. On the same cores, with 3 API nodes, 3 store nodes and the generator, 12,000 transfers a second were offered for 12 s, alternately. No answer was wrong.

| Build | Committed a second | For each server CPU-second | Owners suspended |
|---|---|---|---|
| `69a153e` | 6,166, 8,011, 7,658 | 2,145, 2,644, 2,480 | 2, 0, 1 |
| `c9bc9f1` | 7,208, 9,922, 8,603 | 2,501, 3,241, 2,724 | 0, 0, 0 |

Those runs are limited by the four cores, not by the queue.

## First runs on 32 cores
`test/measure/cost ./lamina ./lamina https 3 6 --workload transfers --accounts 30000 --warmup 4s --duration 8s`, three times alternately on a quiet machine. No answer was wrong.

| Offered a second | Build | Committed | Write p99, ms | Failed calls |
|---|---|---|---|---|
| 25,000 | `05845af` | 17,927, 14,954, 19,797 | 2,294 to 2,490 | 344 to 499 |
| | `95150d0` | 24,053, 25,283, 22,756 | 803, 500, 1,180 | 0, 2, 4 |
| 50,000 | `05845af` | 15,075, 15,243, 16,344 | 2,425 to 2,490 | 297 to 413 |
| | `95150d0` | 25,656, 24,653, 26,814 | 2,294 | 9, 0, 0 |

So 25,000 was the capacity, and goodput held at twice that. The target's p99 of 50 ms needs spare capacity.

## Where the owner's time goes
The guess was that the serial stage set that capacity. Profiles on 32 cores showed that the owner's threads did: `lamina cluster` gives each of nine nodes four threads, on three or four cores, while half of the machine is idle. These are single runs, with 25,000 and then 36,000 offered for 6 s each.

| Build | API and store nodes | p99 at 25,000, ms | Committed of 36,000 | Owner's cores | Evaluating, share of the time |
|---|---|---|---|---|---|
| `b3752cbc` | 3 and 6 | 967 | 24,028 | 2.8 | 40% |
| | 3 and 6, `GOMAXPROCS=8` | 60 | 33,592 | 4.9 | 63% |
| `03a32220` | 3 and 6 | 352, 258 | 27,591, 27,487 | 2.8 | 47% |
| | 3 and 6, `GOMAXPROCS=8` | 90 | 33,234 | 4.7 | 66% |
| | 3 and 3 | 76 | 33,801 | 4.0 | 51% |

The owner spends about 100 µs on a transfer, so 25,000 need 2.5 cores. That is 28% for its third of the HTTP calls and stream reads, 21% for groups, and 18% for forwarded calls, most of it the second parse. With four threads, a group whose turn had come waited for one during a quarter of the time.

| Change | Its own effect, in single profiles |
|---|---|
| Forwarded calls run on reused goroutines (`7e82afa0`) | Copying stacks fell from 5% of the owner's time to 1% |
| Buffers of up to 2 MiB are pooled, and a socket's doubles (`03a32220`) | They were 26% of the allocated bytes. Not timed apart |
| A group builds its puts of new items before its turn, and stream records and links after it, and yields its thread to its successor (`fecc1136`) | The serial share of a group's CPU time fell from 75% to 44% |
| A group waits until its predecessor's commit is queued, and a large one requests a replay's version with its read (the same) | Not timed apart. Without the first, the last change would let groups overtake each other |

Groups of 384 actions, with 32 in flight, gave 29,185 with four threads and 31,093 with eight, so no clear gain.

## Final runs
Commit `001c9dbe` on 32 cores, three rounds. **In the third the host withheld about 6 cores during the transfers, and 2 during the rest,** unevenly. It is listed, but compares nothing. No answer was wrong.

`test/measure/cost ./lamina ./lamina https 3 6 --workload transfers --accounts 30000 --warmup 7s --schedule 183333:8s,366666:4s` offers 25,000 and then 50,000 a second. At most 10 calls failed in a run.

| Build and nodes | Committed of 25,000 | Write p99, ms | Committed of 50,000 |
|---|---|---|---|
| `b3752cbc`, 3 and 6 | 26,040, 22,382, 24,546 | 418, 2,228, 328 | 25,918, 23,347, 21,667 |
| 3 and 6 | 25,499, 24,614, 17,599 | 213, 770, 2,425 | 26,446, 24,189, 13,765 |
| 3 and 3 | 24,981, 25,033, 13,932 | 55, 66, 2,556 | 31,999, 31,040, 11,903 |
| 3 and 6, `GOMAXPROCS=8` | 24,986, 25,194, 14,366 | 33, 65, 2,556 | 36,488, 36,674, 15,229 |

So one run met the p99 of 50 ms. With four threads the capacity has hardly changed, and with eight it rose from about 33,500 to 36,500.

For the shares, 2 API and 3 store nodes had four cores, and their generator four others. `test/measure/contention` saturates them with the whole mix of `lamina bench`, for 4 s. Reads dilute that, and its runs vary by about 13%. So the [separate generator](contended-items.md#results) also sent only payments, from 256 clients, between two runs of the control.

| Workload | Whole mix, % of the control | Only payments, % |
|---|---|---|
| `fee-shards-edited` | 109, 107, 83 | 97, 94, 106 |
| `fee-shards-checked` | 106, 108, 58 | 102, 108, 71 |
| `fee-shards-nested` | 101, 113, 67 | 104, 104, 61 |
| `wallets-totals` | 99, 114, 92 | 85, 96, 114 |
| `wallets-indexed` | 113, 110, 110 | 66, 65, 84 |
| `ledger`, against `hot-account` | 88, 91, 103 | |

In the second after 3 s of edits, payments ran at 95, 107 and 79% of their rate before the edits.

`peak`, at 25,000 calls a second on eight further cores, made 885, 865 and 688 payments for each server CPU-second. 0.3.0 made 880, 819 and 784, and `b3752cbc` made 932, 882 and 688. The 2 to 5% lost since that commit is within the spread between rounds, and has not been examined.

## What failed
- **Groups of 1,024 actions everywhere.** Without adds only one group is in flight, so that quartered FoundationDB's limit. It keeps 4,096.
- **Overlapping every read.** A group's read now overlaps only that of a group of 64 calls. Otherwise a burst behind one call is split into small groups.
- **Not suspending an owner that committed during the probe** (`d3509f8`). Aborted groups leave gaps with no commit. Each suspension made a second owner, and the two aborted each other.

## What stands in the way
- The owner's total CPU time, where it has four threads. It still parses each forwarded call a second time: avoiding that needs an encoding of parsed requests.
- The owner collects garbage about twice a second, each time for 50 to 90 ms of CPU time. That probably sets the p99.
- With `updated_at` as an index key, wallets kept 71, 69, 58, 88 and 78% of their rate without the index, on four busy cores. Payments with no contention kept 76 and 70% under that index, so the queue is not the main cost there. On separate machines that workload [collapses](bugs/exclusive-wallets-collapse.md).

## Memory
Groups had three semaphores of their own. They now pay from the calls' account, with the first claim on [a quarter of it](bugs/groups-starve-bulk-calls.md). A group above the limit starts once every running call waits for a group, since those calls hold memory until it ends.
