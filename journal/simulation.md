# Simulating the whole system

## Problem

Each role had its own fault tests, against stubs of the others. Tests on real processes cannot drop unsynced writes or move one node's clock, and ten minutes take ten minutes.

## Options

| Choice | Options | Decision |
|---|---|---|
| Scheduling | A deterministic scheduler, as in FoundationDB; `testing/synctest` | The first needs every goroutine, Pebble's too, on our own runtime. With the second a seed is not a replay, so a failure prints all logs, the status and the stacks. |
| Disk | Pebble's crashable `MemFS`; our own | `MemFS` copies the whole file at each sync and has no capacity or latency. Our first version copied from the first dirty byte to the end, which took 16% of the CPU on preallocated Raft segments. |
| Long runs | Seeds as subtests; a process per seed | A panic or a stuck bubble would end all seeds. One thread is also faster: on a loaded machine the token scenario took 5 s with `GOMAXPROCS=1` and over 40 s with 18. |

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| 18 of the first 40 seeds | An init directly after the nodes started failed on a cached refused dial. | The probe is retried. |
| The full-disk scenario | Disks that our own writes filled never recovered. A compaction took the last bytes and waited for more, so the flush could not finish and the log was never trimmed. | See below. |
| Seeds 415 and 546 | With a 64 KiB range limit, ranges split down to single rows (2,334 ranges), since the size estimate counts a block of every file. Rebuilds copied one range limit per round, slower than the writes. | No split below the estimate's resolution, and a fixed copy budget. |
| Seed 418 | Storage that closed on a full disk waited for a read's timeout while Pebble retried a flush in a busy loop. That is 100 ms in real time, and forever in a bubble. | The read ends with its context. |
| Seed 100613, the only failure of 3,000 | On a disk that filled during `pebble.Open`, storage waited for space under Pebble's mutex. That is harmless in real time, but stops a bubble's clock. | The open is abandoned and repeated. |
| 6 of 20 seeds under `-race` | A node that lost and regained the first range served deleted rows. Pebble's debug iterator copies an empty start key to nil, which invalidates the range tombstone. We suspected a scheduling race until `-tags invariants` alone reproduced it. No normal build showed it. | The empty key never reaches Pebble. |
| A store test on one thread | After a tuning change, a new leader's first record could repeat the previous version, and a new single node crashed. | The record interval starts positive. |
| Forced recovery with real storage, 5 of 40 runs | A batch whose two holders were both lost kept the surviving replica from ever serving again. | The last-resort recovery skips such batches. The original test now starts with three copies, and a new one loses a batch on purpose. |
| A wrong first guess at that failure | A read failed as overloaded after 0.3 s if all replicas were catching up. | It waits until its deadline. |
| The codec fuzz test | An unknown mutation kind was decoded. | It is malformed. |

## Long runs

| Seeds | Commit | Failures |
|---|---|---|
| 3,000 from 100000 | ea7bb80 | 100613, above |
| 10,020 from 200000 | aad5b15 | 202806 and 207848 reached the 3-minute timeout, before their history check |
| 300 from 300000 | With the fix below | None |

### Two timeouts were a second leader

We expected another stopped clock, but neither dump had a goroutine waiting for a mutex. The clock advanced slowly while a sequencer's log writer stayed idle. A trace of the Raft messages showed a follower that rejected an append at an index it had acknowledged. The leader resent at once, and each heartbeat added one more such loop. The logs had diverged below the commit index.

A bootstrap starts the log with a snapshot whose only voter is the node that ran it. In both seeds that node lost its disk, received this snapshot from the new leader, and crashed before it stored any entry. Its cold start then needed no other report, so it elected itself with an empty order. Real processes would do the same: in 202806 commits never resumed. The exposure lasts until the first log compaction, at least 50 s after a bootstrap. A forced recovery writes the same kind of snapshot. The model check missed it because its voter set is fixed.

| Rule for the sole voter of a group with a larger target | Test that failed before the fix |
|---|---|
| A received snapshot is marked on disk, and a cold start then needs a report of a later log. | `TestErasedBootstrapNodeDoesNotElectItself`, `TestErasedRecoveredNodeDoesNotElectItself` |
| During a bootstrap, a cold start needs reports from all the first voters. | `TestNodeRolledBackToItsBootstrapDoesNotElectItself` |

Before the fix, 202806 failed 6 of 6 repetitions and 207848 failed 1 of 6, with a 30 s timeout. After it, each passed 20 of 20.

One case remains. A disk that is rolled back to just after its own forced recovery elects itself again, since it cannot be told from a new recovery.

## The full disk

Each part was removed in turn, with both scenarios on 32 MiB disks.

| Part | Without it |
|---|---|
| A compaction fails before it takes the last 2.5% of the disk | Calls time out. |
| Level-0 sublevels do not stall the applier while compactions lack space | Flushes pile up and stall the applier, so the trim that would free space is never applied. |
| The log releases spare segments when space is low | Writes stay refused. |
| Admission counts unflushed data | The scenarios pass, since their memtables are small. It is for a memtable larger than the reserve. |
| Table files shrink with a small disk | The scenarios pass, but a single node logged over 130 failed compactions instead of none. |

A disk that another program fills completely still needs space to be freed, and so may one whose reserve is smaller than the writes between two admission rounds.

[invariant-guards.md](invariant-guards.md) measures what the seeds can detect.
