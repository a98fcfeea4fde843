# Audit of 0.3.0

Every mechanism that is new since 0.2.0 was read for faults by a model that had not written it. Four such reviews made 26 findings, among them two losses of data, a double debit and a crash of the API node. They removed 75 guards one at a time. The related tests noticed 45; 29 of the others have tests now. The [fault check](#the-fault-check-on-separate-machines) then found a third loss.

The lesson is the same as in the last audit: the worst faults were in repair and membership, in code that had just passed its author's tests and several hundred seeds.

## Storage, repair, catch-up and ingestion

| Finding | Test that failed | Fix |
|---|---|---|
| Two replicas with overlapping damage beyond one write buffer each confirmed the other's rows, and both dropped them. With no third replica, 1,750 of 3,000 rows were lost | `TestTwoReplicasDoNotBothDropDamageThatExceedsTheirWriteBuffers` | A replica refuses other repairs the keys that it is about to drop. Retries have jitter |
| An outvoted replica whose peers refused at once copied its own wrong rows, and served them | `TestOutvotedReplicaDoesNotCopyItsOwnRows` | Outvoted keys become Missing, which a flush stores. The separate mechanism is deleted |
| It served the wrong rows again after a restart | `TestOutvotedRowsStayUnreadableAfterARestart` | The same |
| `accept-outdated` left outvoted keys unreadable | `TestOperatorCanAcceptOutvotedRows` | The same |
| `accept-outdated` gave the age of the last flush for a replica whose full copy was interrupted | `TestNodeReportsTheKeysOfAnInterruptedFullCopy` | It says that rows of any age may be missing |
| A handoff replay never flushed a full write buffer (5.6 MB at a limit of 1 MiB), as in 0.2.0 | `TestReplayOfAHandoffLogFlushesAFullWriteBuffer` | It flushes |
| A long repair retained every commit log slice that touched its span | None: found by reading. `TestRebuildRetainsNoSlice` covers the fix | It copies only the writes that it will repeat |

Not faults:
- `ErrWouldBlock` reaches no flush or compaction. After a failed block read, Pebble's `readEntry.setReadError` gives the next waiter the turn, not the error. The first open of a table blocks.
- Pebble hid no read error in 72,000 point reads and 72,000 scans, 70% of which met a random EIO, over virtual tables, small index blocks, range tombstones and a write buffer (a one-off test).
- An excise takes no effect after a failed read: the manifest is abandoned, and open snapshots refuse all keys.

That first fix left a loss: keys beyond one write buffer were read from a peer, dropped, and only then copied. `TestLargeRepairLosesNoRowIfItsSourceStopsAfterTheFetch` confirmed it. A repair now [stages its copy on disk](damage-repair.md#the-repair), which replaces the refusal and the jitter.

Of 18 guards removed one at a time, their package's tests noticed 10. The other eight have tests now: history for a member that has not reported; a handoff whose range has no current replica; no skipped batch behind the trim version; one excise for each flush; no page over damage; damage to the stored state; no digest of unreadable keys; and no unchanged ingested file over older rows.

Changed tests:
- `TestRolledBackNodeWithManySublevelsIsPromoted` still fails if the backlog counts sublevels.
- `TestHandoffLogOfALostKeeperIsCopiedAgain` is now `TestAbsentReplicasDependOnNoOtherStorageNode`, with the same assertion. The engine's damage tests are as strict as before.
- `TestCompareReplicasFindsADifferentRow` no longer covered several pages of one range. A new test does.
- The keeper tests had lost the drained keeper that is down. The new handoff test's lag of an hour underflowed the version, so its node counted as current. Both are restored; the others follow the new trim rule.

## Direct writes and membership

| Finding | Test |
|---|---|
| A clone took its original's Raft id in a cold start, and an acknowledged write was lost (also seed 3961) | TestVoterAndItsCloneFormNoTwoMajorities |
| The leader's exchange of a voter for its clone left the original able to vote | TestLeaderExcludesAVoterBeforeItsCloneReplacesIt, TestRandomFaultsWithAClone |
| The isolated original confirmed read versions of later terms | TestReplacedProcessConfirmsNoLaterTerm |
| The leader never learned the address of a moved voter with a short log | TestLeaderLearnsAVotersAddressFromAProbe |
| The tolerance counted a voter that did not report (seed 3003) | TestVoterThatDoesNotReportLowersTheTolerance |
| The tolerance ignored a down log node's unordered batches | TestLostLogLowersTheToleranceUntilItsBatchesHaveExpired |
| EINTR or EINVAL from AIO failed the write instead of repeating it | TestIncompleteAsynchronousWriteIsRepeatedOrFails |
| A failed compaction slept while others waited for its table (seed 4212) | TestFailingCompactionDelaysNoOtherUserOfItsTable |
| Pulls in flight did not count towards the 32 MiB limit: up to 4 MiB from each log node | TestPullsFromManyHoldersStayWithinTheByteLimit |

Sixteen guards were removed one at a time, against their package's tests or the store's identity and tolerance tests.
Noticed (9): zero padding, the portable sync, the directory sync, Close's wait for a write, the rewrite at open,
persist before send, the call back's process id, the replaced directory, the clock step.
Not noticed, and tested now (7): RWF_DSYNC (only the flag is checked), a short write, sealing after a failure, trimming the active
segment, the stall report, the guarded file system, the loss version of a new directory.

The simulated disk does lose, tear and reorder sectors, but runs only the portable write. Only real processes run AIO, and this review cut no real power.

A one-off test observed that `RWF_DSYNC` reaches the device. It appended to a `LogFile` on ext4, on a loop device with a write-back cache and no FUA, under Linux 7.3. It read the device's count of completed flushes before each append and after its acknowledgement. AIO completed every write.

| Append size | Appends with a flush, with the flag | Without it |
|---|---|---|
| 10 bytes | 300 of 300 | 0 of 300 |
| 4,096 bytes | 300 of 300 | 0 of 300 |

The guarded file system did not notice a mounted snapshot of the same directory, which has the same id. The node kept its open files on the volume and created new ones in the snapshot. After 30 s of that, a single node that restarted on its volume could not serve a key from before the mount (`TestMountedSnapshotOfItsOwnDirectoryCostsANodeNoWrite`). The guard now also compares the directory's device and inode. It does not check a mount over one of the subdirectories.

Changed tests: the minority restart test asserts the stall that replaced voter removal; the zone loss and no-connection tests are stricter;
the registration test's dropped case is covered by TestNodeThatAdvertisesTheAddressOfAnotherDoesNotJoin; the strace tests pass unskipped,
but inject only at submission, so a unit test now covers completions; -seed-timeout only detects hangs. Tightened: storetest accepts an exit only after
a mount or clone during that run, and the simulation allows the rebuild delay only while a node with a bad sector in its database is behind.

## Tokens, backup and bulk loads

### Findings (each has a test that failed before)

1. **Double debit.** A batch whose first INSERT exceeded the item size recorded no token. Another batch under the key debited again (balance 40, expected 70).
2. A batch took an equal plain write under its key for its own first statement, and applied the rest. The fingerprint of actions now matches only older records.
3. **Missing writes.** After the store's clock steps back, the log's times are ahead of it. CreateBackup and DeleteTable chose their second by the clock; a deleted table's last state had 0 of 3 items. Both now use the log's time.
4. **False "paid".** After such a step, the retry of a payment that a table restore had undone succeeded. The first fix recorded clock lags above 100 ms. A step back of 90 ms just after CreateBackup still gave the wrong answer (`TestRetryOfAPaymentThatRacedCreateBackupSucceedsOnlyIfItWasKept`). So did a correct clock, if a payment and CreateBackup both read in the last millisecond of a second. An explicit token's record now has its read version, which takes 6 bytes in a cluster's first 50 days and 7 afterwards. The comparison of times and the record of lags are deleted. Rounding the version to milliseconds would save one or two bytes, but refuse more kept writes.
5. A marked retry that stalled before its first body byte got 408, because the HTTP library resets the headers. It gets OutcomeUnknown.
6. Loads derived chunk ids from content alone, so two items with colliding key hashes would have shared chunks. The test checks the ids; no collision was constructed.

A retry that stalled before its `amz-sdk-request` header still got 408, which the Go SDK returned as the result of a call whose first attempt had succeeded (`TestSDKGetsNoClientErrorIfTheRetryOfACommittedWriteStallsInItsHead`). The node now closes such a connection without a response, and the test that expected the 408 expects that.

### Guards: 30 removed, 20 noticed

Noticed: the batch's claim, its recorded refusal, three classes of refused retry, the repetition check, an ancestor's time, the level fence, the merge's row count, no checkpoint on a duplicate, one class per file, bucket confinement, the export right, pending merges, a broken log, expiry of intact snapshots only, the restore's fence, a shared location's source, a backup's lost second, the shard number gap.
Not noticed by the related tests, and now tested: a job's owner, a level starting once, a load's fence on an active table, a range clear within a merged second, a replaced file's lower bound, a cancelled fetch, a snapshot file's size, expiry by version, expiry during a gap.
The import's check for a cancelled context before its last checkpoint is tested too (`TestCancelledFileSavesNoLastCheckpoint`).

### Changed tests

- TestInvalidTableUpdatesAreRefused: the removed refusals are intended. One (delete an index and enable a stream) had no positive case; added.
- The pinned rows, sorted per call, pin the same bytes; only the order of commits within a call is lost.
- test/backup: as strict or stricter. The simulation's restore check no longer compares stream descriptors; its backup check still does.
- TestRestoreAfterBenchmarkUnderFaults now waits for the first snapshot. Its assertions are unchanged, but that snapshot no longer runs under faults.
- The deleted TestWindowOmitsAPartlyDeletedSnapshot required a damaged newest snapshot to be listed, which was the fault. TestEveryReportAgreesWithTheFiles is stricter.
- A retry between the deletion of its table and the restore replays its success. That is right: the write had committed, and nothing had undone it yet.
- Seed 4267: the fix changes only the check, which now shares AssignTime with the product. The explanation fits the code, but the seed was never reproduced; it passed 12 of 12 runs.

Runs: TestEveryReportAgreesWithTheFiles, 30 seeds; TestLoadsUnderFaults, 8 seeds; BenchmarkRestore, one run: 1.23x, 857 requests.

## Event loops, HTTP and admission

Findings, each with a test that failed:
1. A connection that its client had reset lost its peer address when it moved to another loop. An audited or denied request that had arrived before the reset then crashed the API node. It needed no valid key. Such a connection now stays on its loop.
2. Log entries whose write failed were lost with no metric or problem. The access page promised an entry for every call.
3. A GetRecords call whose context ended while it waited for a read-ahead kept that read for the next page. If its own read still succeeded, the next page would repeat records. Shown on the buffer only.
4. The benchmark's consumer ignored a repeated page at the start of its first segment.

| Guard removed | Noticed by |
|---|---|
| Duplicate header leaves the fast path | TestMutatedRequestsMatchTheLibrary |
| Transfer-Encoding leaves the fast path | the same |
| A closed socket sends its output | TestJobEchoesUntilTheEndOfInput |
| A hang-up keeps a socket readable | a timeout of the eventloop tests |
| Only a task's own goroutine parks it | a panic in the eventloop tests |
| A cancelled call leaves the slot queue | TestCallThatEndsInTheQueueLeavesNoSlotTaken |
| A detached call's ticket is not reused | none; now TestContextOfADetachedCallIsNotReused |
| No transfer with unsent output | none; now TestSocketIsNotTransferredWithOutputOrAfterAReset |
| A drain spares a partial request | none; now TestDrainWaitsForARequestThatIsArriving |
| A drain spares a new connection | none; now the same |
| Rows of a partial page are discarded | none; now TestRowsThatWereReadAheadForAPartialPageAreNotRepeated |

Changed tests: admission/overload_test.go went with its mechanism, and slots_test.go covers the replacement. The admission, api, table/admission and rpc/frame tests are as strict. The input of 86% in client/admission_test.go left the range up to 80% untested; TestCallersShedSmallCommitsUpToTheirLimit covers it.

ListTables in calls a second; 8 callers, 3 store nodes, all on 4 cores of a busy machine, 1 s a case:

| API nodes | 0.2.0 | da38b52 | Requests deferred only in ticks of 2 ms or more (not adopted) |
|---|---|---|---|
| 1 | 2,358, 2,502 | 3,064, 5,153 | 6,990, 7,198 |
| 2 | 15,619 | 7,388 | 8,813 |
| 3 | 11,653 | 8,052 | 7,808 |

## The fault check on separate machines

It ran twice. On 10f2ea9 it found a loss of data. On cbfc0a6, which fixes that, the whole check passed.

Three clusters ran side by side for about eight minutes, on 24 virtual machines with one to three cores, with HTTPS and mutual TLS:

| Cluster | Nodes | Started on |
|---|---|---|
| A | 6 store nodes, 5 voters, 3 API nodes on their own machines | This release |
| B | The same, with the API nodes on store machines | 0.1.0 |
| C, for 200 s | 3 voters with the log role and an API node each, 3 storage nodes, and 2 more that kept handoff logs | 0.2.0 |

`lamina-check` recorded a history on each. Beside it ran `peak` and `hot-account` at 1,500 calls a second (600 on C) and, on A and B, `large-items` at 40. A and B also kept a backup on an S3 server and, after the first minute, imported and restored tables continuously through the faults.

### The finding

**An import or a table restore erased whole indexes of other, live tables.** An ingestion replaces every key between its file's first and last row, and one file could hold entries of two indexes. Ids are uvarints in keys, which do not sort by value: index 129 lies between 256 and 257. So it needed no fault, only a table with two indexes in a cluster that had allocated about 256 ids. A and B each lost two indexes. 0.2.0 has no ingestion.

Every history and benchmark passed, and the replicas agreed, because the affected tables were idle. Only the final `lamina verify` of all tables noticed.

A file now ends at each index and table. `TestRestoreKeepsAnIndexThatLiesBetweenItsOwn` and `TestWriterIngestsFilesThatSpanOneOwner` failed before.

### Promises, on cbfc0a6

The histories have 488,828 attempts and 157,656 commits. The 18 benchmark runs made 1.45 million more attempts.

| Promise | Evidence, with no violation |
|---|---|
| An acknowledged write is committed, with its index entries and stream record | 216,119 checks for a loss, 274,235 of atomicity and 293,211 that a record is readable. `lamina verify` passed on all three clusters and both restored ones |
| Calls are strictly serializable | 327,180 checks |
| A retry applies at most once and returns the original result; a refused or declined write changes nothing | 297,759, 45,282 and 21,441 checks |
| Stream records are complete and in commit order | 586,422 checks, with shards that rolled over every minute |
| An unreachable store gives retryable errors, never stale data | All 17,233 failed attempts were retryable or got no response. On C every attempt also ended within 6.5 s |
| API nodes have nothing to recover | They were killed, paused and cut off |
| Two nodes or a zone may be lost with their disks, or one node with three voters; so may the power of all. Pauses, partitions and one slow or corrupt disk are tolerated | The faults below. Each cluster became healthy with no command but the start of its stopped processes |
| An upgrade keeps items, tokens and streams, and fails calls for under 5 s | The histories of B and C span it. C's six handoff logs of 5 MB were live at the upgrade, and deleted afterwards |
| An import gives the whole table | 34 imports of 120,000 items. Each table and its index equalled the input |
| A restore has the state of its second, with its tokens | A and B were restored into new clusters, each to a second during which two of its store nodes were down. Both matched the history, and 500 retries replayed on each |
| Tables that are restored to one second are consistent | 138 restores of both history tables, to two seconds on each cluster. Those of one second were equal, and those of the later one equalled the restored cluster |
| Tolerated faults leave no gap in the backup | `backup list --read-all` showed one interval on each cluster, and `backup verify` passed |

### Stalls

Each figure is one sample, on a tunnelled network and on cores that were also importing, where every benchmark run missed its gates. The slowest call includes its retries.

| Fault | Cluster | Commit stall (ms) | Slowest call (ms) |
|---|---|---|---|
| None | A | 116 | 466 |
| Power loss of the leader | A | 389 | 617 |
| Power loss of a zone without the leader, for 80 s | A | 368 | 1,606 |
| That zone's return; healthy within 19 s | A | 141 | 663 |
| Power loss of all nodes, which were started at once | B | 2,291 | 3,574 |
| The leader is cut off | A | 411 | 623 |
| The leader receives nothing | A | 598 | 660 |
| A zone is cut off, with its API node | A | 186 | 5,252 |
| All zones are cut off from each other, for about 13 s | A | 12,917 | 13,494 |
| The leader pauses for 12 s | B | 461 | 598 |
| A zone pauses for 12 s, with its API node | A | 438 | 12,499 |
| The leader's file system is frozen for 18 s; a follower's | B | 63; 58 | 324; 337 |
| One disk does 10 operations a second | A | 130 | 972 |
| The leader restarts with corrupt sequencer, log and storage files | B | 335 | 437 |
| A follower restarts with corrupt table files | B | 98 | 382 |
| The leader and a node of another zone lose their disks | B | 265 | 1,083 |
| The leader's zone loses its disks | B | 234 | 331 |
| The leader of three voters loses its disk | C | 202 | 472 |
| An API node is killed | B | 99 | 376 |
| Upgrade from 0.1.0 | B | 1,081 | 1,210 |
| Upgrade from 0.2.0, after 70 s with every replica down | C | 1,918 from the upgrade | 72,543 |

Every loss of the leader met the target of 1 s. The zone's power loss took longer than the 250 ms that is the target for one node.

### Not checked here

- Wrong clocks, full or rolled-back disks, corruption under a running node, clones, drains and forced recovery.
- Faults longer than 80 s, so also late requests, the expiry of tokens and stream trimming.
- Overload, the speed figures, and large data: no cluster had two million rows.
- An outage of the backup's location, on-demand backups, exports, index backfills, Time to Live, rights, the rotation of secrets, other SDKs and FoundationDB.
- The deadline of errors on A and B, and PartiQL on B.
- The simulated power loss keeps direct writes and tears no block, so it cannot show that a direct write lacks its sync.

## The check on one machine

On 872a116, 3 API and 6 store nodes ran with HTTPS and a backup, on six cores of a machine with a load average of up to 92. `lamina-check` recorded 240 s, with 227,324 attempts and 66,246 commits, beside `peak` at 300 calls a second and five imports. The leader was killed, paused for 12 s, killed with its zone for 45 s, and erased. All nodes were killed at once, one restarted with 110 corrupt table files and one with a corrupt `OPTIONS` file, and an API node was killed.

- **No violation** in 91,090 checks for a loss, 115,859 of atomicity, 143,127 of serializability, 125,261 of tokens, 18,749 of replays and 246,604 of stream order. All 15,265 failed attempts were retryable or got no response. The benchmark had no violation and no failed call, and missed four of its five gates.
- The cluster became healthy after each fault. Commits stalled for 196 to 395 ms after a fault of the leader, and 987 ms after the kill of all nodes.
- `lamina verify` passed on 10 tables and 1,106,527 rows. Each import of 40,000 items equalled its input, as did its two indexes. The backup had one interval and passed `backup verify`. A restore to a second of the zone's outage matched the history, and 500 retries replayed.
- The conformance suite passed 2,477 tests, failed 69 and skipped 10, with no regression. **`make fdb` failed** in one of 63 packages: `TestConformance/LargeReads` took 6.6 s and got error 1007, FoundationDB's limit of 5 s for a read version. It took under 2 s in two earlier runs, so the machine's load is the probable cause. Each of its reads now takes a new version. On 65a95e7 all 63 packages passed, and the conformance totals were the same.

Not checked: partitions, power loss, two nodes or a zone without their disks, wrong clocks, full disks, overload, the deadline of errors, the expiry of tokens, upgrades and S3. No API node was cut off from the store while it ran.

## Further reviews of placement

`TestUpgradeKeepsWritesThatAreOnlyInHandoffLogs` failed once in its setup. Its rebuild delay of 1 s was below the down timeout, so 0.2.0 evicted the first killed replica, which then got no handoff log. Killing that node 600 ms before the others reproduced it. 0.2.0 now runs with 10 s, and the upgraded cluster still with 1 s. A reviewer confirmed that the test fails without the replay, and that an upgrade from the failed state loses no write.

We had assumed that only 0.2.0 evicts such a replica. That was wrong:

| Finding | Test that failed |
|---|---|
| With a rebuild delay of 2 s or less, a replica that had just stopped was evicted | `TestStoppedReplicaIsNotEvictedBeforeItIsMarkedDown`, `TestReplicaThatStopsDuringCatchUpIsNotEvicted` |
| A node whose flushes always fail was replaced after 15 minutes instead of 2, since each opening restarted the delay | `TestNodeWhoseFlushesAlwaysFailIsReplacedAfterTheShortDelay` |
| It could also stay for good, since each replay counted as progress | `TestRepeatedReplayWithoutAFlushIsNoProgress` |
| After a pause of all nodes beyond the default rebuild delay, a healthy replica was evicted | `TestOutdatedReportAfterAPauseOfAllNodesEvictsNoReplica` |
| One of these fixes (ae7ccaf) replaced a guard instead of adding to it. Two replicas could then be evicted at once, and one during its first replay | `TestPauseOfAllNodesEvictsNoReplica`, `TestTwoReplicasWithStalledFlushesAreNotEvictedTogether`, `TestFirstReplayAfterASlowOpeningIsProgress` |
| The next (2060cf4) kept an unusable replica for good if there was no spare node or the leader often paused, and missed nodes that were down before a pause | `TestReplicaThatCannotFlushIsEvictedWithoutASpareNode`, `TestShortLeaderPausesDoNotPreventTheReplacementOfAnUnusableDatabase`, `TestNodeThatWasDownBeforeAPauseOfAllNodesIsNotEvicted` |

All are fixed. Each of the four reviews found more, so the eviction rule may have further faults. The fault tests' wait for a healthy cluster was also shorter than the down timeout, and is now longer.

Not fixed: after an I/O error in the format check, a node that is started on a newer release's storage directory lets Pebble rewrite the manifest before it refuses the directory.

### Repeats of the check on one machine

It ran for 295 s each on 8422389, ae7ccaf and 2060cf4, with 386,868, 404,988 and 397,160 attempts and **no violation**. These runs added a pause of all store nodes, two nodes and a whole zone without their disks, corruption under a running node, table restores and the deadline of errors. The first check of a restored cluster failed because it used another access key than the run; with that key it passed.

**Open defect: a node with 129 corrupt table files did not repair itself within 70 s,** in the last run. An ingestion met the same corrupt block four times, and the database reopened after each. The other replicas served, and the status showed 73 ranges with too few replicas. The next fault reset the node. The cause is unknown; a guess is that a flush excises only one damaged span, while its ingestion reads a block of another. In the placement model, a node that cannot flush is rebuilt within minutes. That was not observed here. A [later entry](bugs/flush-beside-damage.md) has the cause and the fix.

## Warnings in the manual

Two were unsafe defaults, and are fixed. A key that could create one table could read a whole bucket by importing it. A replica that 0.2.0 had damaged answered for up to a day unless the operator ran `lamina verify`; the first comparison after an upgrade now runs at 13 MiB/s.

These remain, and are documented:

- On FoundationDB nothing stops an old API node at once, so all must be stopped before an upgrade.
- An unreadable credentials file keeps the previous keys for 15 minutes. It had kept them without limit, so a revocation that was saved with the wrong owner never took effect. Refusing at once would turn a short lack of file descriptors into an outage.
- A CSV header that shares no name with `HeaderList` becomes an item, as in DynamoDB.
- A copy of `lamina dev` at the same path on another machine shares the original's backup.
- Three cases of wrong clocks together with late requests.
