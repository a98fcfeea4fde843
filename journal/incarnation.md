# Recording where commits were undone

## The problem

A restore, a forced recovery, `accept-outdated` and `discard-ranges` each undo commits, and nothing recorded that. A review traced 33 of 283 bugs to it. Each user inferred the event: the backup from a jump of 5 s in the versions, the id counter from a second commit by the command, and a restore from a comparison of table ids.

## The design

The sequencer's state lists the first version of each *incarnation*, and `kv.Store.ListIncarnations` returns the list.

| User | Rule | Closes |
|---|---|---|
| Id counter | Its first allocation in an incarnation skips 1 to 2 million ids, in the allocating transaction | [A token names a later table](bugs/token-names-reused-table-id.md) |
| Backup | A chain ends where an incarnation starts | |
| Table restore, export | With a damaged descriptor, it trusts the recovery setting only within one incarnation | [Deleted items are restored](bugs/returned-setting-restores-deleted-state.md) |
| Feed, shards | Cursors expire, and the open shards close | [A recovery keeps positions valid](bugs/recovery-keeps-stream-positions.md) |
| Stream retention | The time that a recovery skipped does not count | [Records are trimmed early](bugs/forced-recovery-after-slow-clocks.md) |

| Decision | Alternative | Why |
|---|---|---|
| The number is a version | A counter in the topology | A recovery can lose an increment, and the backup does not hold the topology, so a counter would repeat. Versions rise across both |
| A list | Only the last | A backup that lags would miss the first of two |
| A call to the leader | A field of each read version | Only schema changes, the backup's round and trimming need it, so payments pay nothing |
| A random margin of ids | A block of ids for each incarnation | An id has 32 bits, and counters of earlier releases can be anywhere up to 2^31 |
| The search for rows under the next ids stays | Delete it | An earlier release may have set a counter back without a record. It also covers two margins that nearly agree |

None of the alternatives was built.

## Shard ids

The review proposed to derive shard ids from the incarnation. That had been [built before](bugs/iterator-survives-second-restore.md): every restore then repeats the whole retention for every consumer, to protect only those of a second restore. The fact that is missing is the first restore's time, so each restore now stores it under `restores/` in the location.

| Case | New ids |
|---|---|
| A first restore, or one to the same or an earlier time | None |
| An earlier restore cut a shard that is still retained | That shard and all later ones. Its descendants must be repeated too, or a consumer would end with an item's older record |
| The earlier restore was a [rehearsal, or could not write its record](bugs/first-restore-repeats-records.md) | None |

## Sequence numbers on FoundationDB

They do not derive from an incarnation. `fdbrestore` copies only keys, so two restores of one backup start with equal state, and no stored number can order them. A prefix with the restore's date could, but only with a correct clock, which is one of the [open cases](bugs/fdb-restore-consumer-misses-records.md). It would also change the length of a sequence number and of a feed cursor. It was not built.

## Costs and limits

- After any of the four commands, a new table's id takes three bytes of each key instead of one or two. Before, a restore or a recovery did not cause that.
- A rehearsal while the source's backup is stopped makes a real restore within the stream retention repeat the records from the rehearsal's shards on.
- If two incarnations both lose the counter, their margins can overlap, with a chance of about one in a million for each lost id. Only a table that has left tokens and no row is then affected.
- An acceptance or a discarding by an earlier release is listed only while the sequencer's log has its record.

## A wrong guess

The design was expected to delete 250 lines. Outside tests it removed 191 and added 458, moved lines included, because the shard ids needed a record of their own and the search for used ids has to stay.

The [cluster time](cluster-time.md), the incarnations and the commands for addresses and backup directories were together expected to delete over 1,000 lines. These are their main commits, in Go outside tests, moved lines included. With their later fixes they added about 330 lines net.

| Commit | Added | Removed |
|---|---|---|
| The cluster time, `25dd6366` | 670 | 621 |
| Incarnations, `e1f41549` | 270 | 173 |
| `set-address`, `1b33b9b1` | 164 | 180 |
| `backup init`, `437f64c8` | 126 | 185 |
| `backup adopt`, `c1b0a409` | 127 | 11 |
| Sum | 1,357 | 1,170 |

The estimate counted the inference, but not the records, commands and status that replace it. A later search with `deadcode`, a count of each identifier's uses and a reading of the remaining code found no dead inference, and only three unrelated functions of 15 lines. What remains has a use:

| Inference | Needed for |
|---|---|
| `listAmbiguousTimes`, `mayHaveJumpedPast` | Chains of 0.2.0 and 0.3.0, which must still restore |
| `findOtherHistory`, `checkLaterChains`, `compareCheckpoint` | A start from older data directories, which no command records |
| `checkMember`'s test of the seeds | A copy that keeps its advertised address |
| The search for rows under the next ids | Counters that an earlier release has set back |
