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
| 8,800 of the first 10,000, and part of the others | cbfc0a6 | 2151 elected no leader, probably from a split vote in every term; the election timer now has jitter. In 4416 a sequencer could not start on a full disk; opening its log no longer extends it |
| 1008, 2170, 2206, 3003, 3094, 3961, 4212 and 4267, 84 to 88 times each | cbfc0a6 | None |
| 0 to 4200 | 1f17cbf up to seed 949, then 7e69796 | None |
| Those eight, 20 more times each; 2151 and 4416, 100 times each | The same two | One run of 4416, below |
| 4416, 100 times | 259abfa | None |
| 4000 to 9999 | e0b96fc to 03e879a, with each fix from when it was made | 6347, 8047 and 9343, [below](#faults-in-repair-and-membership) |
| Those three, 100 times each | 1fb785f | None |
| 9343, 100 times | 947a34f | One, also below |
| 9343, 100 times | 03e879a | None |

A seed takes 19 CPU-seconds, and its profile is flat. Profile-guided optimization, huge pages and fewer collections together saved under 10%.

### Many damaged files

In one run of 4416 the final comparison of the replicas timed out, after a round had corrupted one node's storage files. No answer was wrong. Each read stopped at the first damaged file and each repair took a flush, so the node found and repaired about three spans a second. Between two of them the status was healthy.

New damage now starts a scrub of all files, and four or more damaged spans of a range share one rebuild. The failure occurred once in 100 runs, so 100 passes are weak evidence for the fix.

### Two timeouts were a second leader

We expected another stopped clock, but neither dump had a goroutine waiting for a mutex. The clock advanced slowly while a sequencer's log writer stayed idle. A trace of the Raft messages showed a follower that rejected an append at an index it had acknowledged. The leader resent at once, and each heartbeat added one more such loop. The logs had diverged below the commit index.

A bootstrap starts the log with a snapshot whose only voter is the node that ran it. In both seeds that node lost its disk, received this snapshot from the new leader, and crashed before it stored any entry. Its cold start then needed no other report, so it elected itself with an empty order. Real processes would do the same: in 202806 commits never resumed. The exposure lasts until the first log compaction, at least 50 s after a bootstrap. A forced recovery writes the same kind of snapshot. The model check missed it because its voter set is fixed.

| Rule for the sole voter of a group with a larger target | Test that failed before the fix |
|---|---|
| A received snapshot is marked on disk, and a cold start then needs a report of a later log. | `TestErasedBootstrapNodeDoesNotElectItself`, `TestErasedRecoveredNodeDoesNotElectItself` |
| During a bootstrap, a cold start needs reports from all the first voters. | `TestNodeRolledBackToItsBootstrapDoesNotElectItself` |

Before the fix, 202806 failed 6 of 6 repetitions and 207848 failed 1 of 6, with a 30 s timeout. After it, each passed 20 of 20.

One case remains. A disk that is rolled back to just after its own forced recovery elects itself again, since it cannot be told from a new recovery.

## Faults in repair and membership

0.2.0 passed its seeds and still lost rows, because damage was drawn only on stopped nodes, and each round waited for a healthy cluster. The rounds for damage, identity and tolerance were added. Each row below was diagnosed from its log.

| Seeds | Cause | Fix |
|---|---|---|
| 22 | The leader called a new node back on an open connection, which led to the address's former owner. | [A new connection](node-identity.md#wrong-guesses). |
| 150, 169, 200 | The test write that ends a log failure did not advance the segment's size, so later batches were indexed 20 bytes early and could not be pulled. It was never released. | The event loop's log writer takes offsets from the file. |
| 179, 1169 | A database that had failed kept its last report for 5 s, so the status was healthy. | It reports that it is opening (`TestReplicaWhoseDatabaseHasFailedIsNotCurrent`). |
| 2253, 3003 | A restarted voter had registered, and its former process still counted as active. The status tolerated a failure that cost the quorum. We had seen this window, and dismissed it as the time to detect a failure. | Probes name the process (`TestRestartedVoterIsNotActiveBeforeItVotes`). |
| 250, 1084, 1414 | The files after one failed write of a long backup round were listed as a loss. No data was lost. | Short rounds (`TestInterruptedCatchUpIsNoLoss`). |
| 6347 | A flipped byte in Pebble's OPTIONS file, which has no checksum, kept a database from opening until the rebuild delay ended. | The file is deleted before each open (`TestCorruptMetadataFileOpensOrIsDamage`). |
| 8047 | The leader's disk was full for half a second, while it prepared its next log segment. It returned that error when it needed the segment 37 s later, and stepped down in a healthy cluster. | The segment is created again (`TestWriteSucceedsOnceTheDiskHasFreeSpaceAgain`). |
| 9343 | A bad sector in the manifest kept a database of 63 MB from opening. Placement gave it the 15 minutes of a machine that may return. | A running node with no open database gets 2 minutes (`TestDatabaseThatDoesNotOpenIsReplacedAfterTheShortDelay`). |
| 9343, in one repeat | A bit flipped in the block next to a repaired span. Forward scans of the table's remainder read that block and failed, but reverse scans did not, so the damage was never located and the status stayed healthy. | A failure in either direction is damage (`TestExciseRemovesDamageBesideAnEarlierExcise`). |

Three of the following causes were in the simulation itself.

| Seeds | Cause | Change |
|---|---|---|
| 34, 152 | A bad sector kept a database from opening. By design its rebuild starts after the rebuild delay, which was as long as the new round's timeout. | The time for which such a node is behind is not counted, up to that delay. |
| 3003, again | A voter crashed before its first report. The status said that it was not reporting, but counted it as active for another 500 ms. This was the only failure in 105 repeats each of seeds 22, 34, 81, 150, 152, 169, 179, 200, 250, 1084, 1169, 1414, 2206, 2253 and 3003, at a52f02a. | The tolerance counts only voters that report. |
| 3961 | After a power loss, a node and its clone both took one Raft id. Raft panicked, since only one of them had the acknowledged entries. | A cold start [claims the name](node-identity.md#a-clone-in-a-cold-start). |
| 4212 | A compaction slept after a failed read, while it was opening the table. An ingestion waited for that table under Pebble's mutex, which stalls a real node for 1 s and stops the simulated clock. | The next compaction sleeps instead, before it opens a table. |
| 81 | A node that had exited kept its connections. | They close. |
| 1246, 1341, 1416 | Long rounds exceeded three minutes of real time while their clocks advanced. | The timeout applies to each simulated minute. |

## Two seeds of the run at cbfc0a6

We suspected the new claims to a voter's name. Neither failure involved them.

**Seed 2151 had no leader 30 s after the repairs.** A voter's campaign delay depends on its rank by name, which omits the previous leader. So that leader and the voter after it have the same rank. The third voter had lost its disk, so an election needed both. If their ticks are in phase they split the vote, wait equally long, and split it again, since the timer had no randomness.

The seed passed 65 repeats without the fix, and its log shows no campaigns, so this cause is inferred. Repeats that logged each campaign gave both voters rank 1, and fixed offsets from each start to the ticks. With those offsets, the ticks of the failed run coincide within about 0.1 ms. `TestVotersOfEqualRankResolveASplitVote` failed 20 of 20 runs, with ten terms in 20 s and no leader.

The delay after a vote now has a jitter of less than one rank. The first campaign after a leader fails is unchanged. Making the ranks distinct would not suffice, since voters with different configurations can also compute equal ranks.

**In seed 4416 a sequencer could not start on a full disk.** A segment's last frame extends its file. The disk took the frame, but not the padding of its last page. `Open` wrote the frame again with that padding, which needed space. It now writes only the bytes that it has read (`TestOpenNeedsNoFreeSpaceAfterAShortWrite`). A copy-on-write file system can still refuse that write when it is full.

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

## Large clusters

The simulation had at most 12 nodes and 5 clients. The store stops submitting early above 30 nodes, queues repeated reads above 18, and lengthens its ticks with the node count, but only from 24 concurrent calls.

A seed of `TestRandomFaults` costs up to 70 CPU-seconds with 12 nodes or fewer, mostly in its long round. So `TestLargeCluster` has three short rounds, on 33 or 41 nodes. Its 64 clients call together twice a second, which gives concurrency at a low rate. A seed takes about 20 CPU-seconds. Coverage counts of seed 0 showed no early submission in 546 batches, 1,355 busy ticks and 2 queued repetitions. The first version had only 5 ranges on 30 storage nodes, so the tables are now pre-split.

Seeds 2 to 41 found one bug, in the test: a rollback of a node that had joined after the last disk image. Seeds 0 to 39 then passed.

## Replay

Seed 1 once made 655, 617 and 635 commits on one thread. `build-replayable` edits Go's sources in an overlay. Each row compares the event logs of two runs.

| Added | Equal logs |
|---|---|
| Seeded map order, `select`, timer ties and `crypto/rand`; no preemption, mutex starvation mode or garbage collection | 3 of 6 seeds in a first trial; later none of seeds 0, 9 and 11 |
| A fixed heap base, tried from the start of the second trial | No help, and removed |
| `simnet` keys its pipes by id; the scheduler does not poll the global queue on every 61st tick | 1 of those 3 |
| A context cancels its children in creation order | 6 of 6 |
| A collection in each simulated minute, while no goroutine runs | Seeds 0 to 13, and two seeds each of the large and the load tests, in at most 4.1 GB |

The main cause was maps with pointer keys: above eight entries, their order depends on addresses. Pebble and the event loop still have such maps, so some seed may differ.

The normal build stays the default. It needs no edited runtime, tests two threads and cgo, and can end a seed that hangs.
