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

## On 32 cores
`test/measure/cost ./lamina ./lamina https 3 6 --workload transfers --accounts 30000 --warmup 4s --duration 8s`, three times alternately on a quiet machine. No answer was wrong.

| Offered a second | Build | Committed | Write p99, ms | Failed calls |
|---|---|---|---|---|
| 25,000 | `05845af` | 17,927, 14,954, 19,797 | 2,294 to 2,490 | 344 to 499 |
| | `95150d0` | 24,053, 25,283, 22,756 | 803, 500, 1,180 | 0, 2, 4 |
| 50,000 | `05845af` | 15,075, 15,243, 16,344 | 2,425 to 2,490 | 297 to 413 |
| | `95150d0` | 25,656, 24,653, 26,814 | 2,294 | 9, 0, 0 |

So 25,000 is now the capacity, and goodput holds at twice that. The target's p99 of 50 ms needs spare capacity, and is missed.

## What failed
- **Groups of 1,024 actions everywhere.** Without adds only one group is in flight, so that quartered FoundationDB's limit. It keeps 4,096.
- **Overlapping every read.** A group's read now overlaps only that of a group of 64 calls. Otherwise a burst behind one call is split into small groups.
- **Not suspending an owner that committed during the probe** (`d3509f8`). Aborted groups leave gaps with no commit. Each suspension made a second owner, and the two aborted each other.

## What stands in the way
- About 40% of the serial time encodes stream records, and the rows of items that one call writes. That could follow the evaluation, given a bound on its size.
- With `updated_at` as an index key, wallets kept 71, 69, 58, 88 and 78% of their rate without the index, on four busy cores. Payments with no contention kept 76 and 70% under that index, so the queue is not the main cost.

## Memory
Groups had three semaphores of their own. They now pay from the calls' account, with the first claim on [a quarter of it](bugs/groups-starve-bulk-calls.md). A group above the limit starts once every running call waits for a group, since those calls hold memory until it ends.
