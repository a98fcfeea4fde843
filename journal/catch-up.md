# Catch-up without a collapse

## The problem

At 550,000 calls a second, 0.2.0 survived the loss of a zone and failed 1.5 million calls when it returned after 39 s. A pull decodes a whole batch for one node's slice, nothing paced the pulls, and each late one was repeated on the next holder. Its [handoff logs](absent-nodes.md) had the same cost while the zone was still down. They also let one lost disk take every range beside two intact replicas.

## Options

| Option | Result |
|---|---|
| No pull timeout | No failed call at 1% of the peak's bytes, but p99 of 1,091 ms |
| Pacing alone, with 15 minutes of log | p99 of 135 ms. Estimated at full size: 25 GB a log node, and a replay that may never gain |
| Batches partitioned by node or by range | 2.1 or 2.9 times the log's bytes, since compression is lost |
| Skip files older than a version | Compactions mix ages and drop tombstones |
| **Pacing, and changes from the replicas' flush files** | Chosen: 3 to 5 ns per missed byte, and nothing on log nodes |

The price: an absent disk stops being a full copy after 10 to 40 s, and a range with one current replica blocks trimming. `lamina accept-outdated` covers the third failure.

## Shortcuts that are unsafe

The `catchup_test.go` files of `storage` and `placement` cover these.

| Shortcut | Counterexample |
|---|---|
| Omit the tombstone of a key set and cleared in one flush | A peer that flushed in between keeps the row |
| Drop unfilled keys at a restart | The changes are applied to nothing |
| Answer "too old" for stale keys | A read hedged past two slow replicas fails |
| Serve changes of keys not held throughout | The source's local clear is sent, but not its later copy |
| Ingest the changes as a table | After a crash the rows are newer than their stored version |
| Fast-forward as an ordinary change of ranges | Keys that started empty are served without their writes |
| Keep rows from before a forced recovery | They hold commits that the order lost. The prototype checked only recoveries that accepted diverged storage |
| Fast-forward whenever it is faster | Both peers then fail, and a replayable copy is gone |
| Trim on one replica's flush | One lost disk loses the range |

## What the prototype missed

| Observation | Cause | Change |
|---|---|---|
| In 2 of 5 crashes of all nodes, the cluster recovered and then refused most commits for 10 s or more | Hedged pulls piled up on slow log nodes. Admission then rose by 4% a round, since an ordinary compaction backlog counted as pressure | One unanswered pull per holder, and no pressure below a backlog of 35%. No second collapse in 2 runs; the two changes were not measured apart |
| At a fifth of full size, one of three log nodes was idle during a replay | It had opened last, and a failed holder was avoided for 30 s | Paced pulls forget quick failures |
| A slice took 52 µs | Two allocations per batch | 34 µs (`BenchmarkReplay`) |
| Calls stalled just after a restart | A log node's registration made every storage node flush at once. In simulated time there is no stall, so the protocol was a wrong guess | Those flushes are spread over 10 s |
| At full size, 260 moves started right after a power loss | Probably loads measured during the replay | Balancing waits 30 s. Not measured at that size |

## Measurements

`RATE=6000 test/measure/recovery BINARY BINARY zone`: six store nodes, two API nodes and the generator on four cores of a busy machine. The leader's zone is away for 40 s. No call failed. Write p99 in ms, one value per run; the first three builds alternated.

| Build | No fault | First 3 s after the return | Next 7 s | Whole after, s |
|---|---|---|---|---|
| 0.2.0 | 41, 31, 25 | 385, 188, 172 | 104, 57, 48 | 5, 5, 5 |
| fd24c7b, ignoring the clients' latency | 23, 76, 13 | 303, 258, 233 | 54, 53, 20 | 5, 5, 4 |
| fd24c7b | 23, 25, 14 | 213, 262, 74 | 44, 57, 29 | 8, 7, 6 |
| With spread flushes | 17 | 68 | 23 | 3 |
| 13cb413 after 150 s | 13 | 129 | 59 | 13 |
| The same, ignoring the clients' latency | 21 | 94 | 63 | 7 |

**The latency signal shows no gain above the noise here**, and makes catch-up up to twice as long. On shared cores the returning nodes' own flushes and page faults delay calls, and no budget covers those. It was removed; 87393b3 holds it. The first full-size run still had it.

With `all` and 4 s of absence, one run each, the full rate was back within 3 s of the start; 0.2.0 served nothing for those 3 s. With `rolling`, neither build failed a call, and write p99 was 60 ms against 16 without a fault. Each transfer of leadership stalls commits for about 70 ms.
