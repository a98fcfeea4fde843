# Absent nodes: handoff logs, and when to rebuild

Handoff logs were replaced by [catch-up from the other replicas](catch-up.md).

## The problem

0.1.0 trimmed the commit log only past the flush of every replica. Its one way to trim past an absent node was to evict it, after 2 minutes. Three faults shared that root:

- **An outage of all storage nodes left one copy.** The first replica to return was current, and the two others were older than 2 minutes, so they were evicted while they started. In the simulation, one disk loss then destroyed half of the keys.
- **A range with no live replica could not be evicted, so nothing was trimmed.** Voters keep untrimmed order records in memory: 1.6 GB an hour at the peak, and 10 GB if half of the transactions carry corrections.
- **Any absence of over 2 minutes cost a whole node**, 870 GB at the target size, to make up for about 3 GB of writes.

## Options

Only the last was built. The figures of the others are estimates for the peak.

| Option | Why not |
|---|---|
| Keep the commit log up to a budget in bytes, then evict | Ten minutes are 45 GB on each log node and up to 1.7 GB on each voter, which a restarted voter must also receive. At the budget, a lost range leaves only the choice between stopping all writes and dropping acknowledged ones |
| Trim past replicas that report an empty disk | Three nodes started on the wrong volumes look the same. Their real disks would be useless a few minutes later |
| Compare hashes of the rows, and copy the differences | Ten minutes change 3% of the keys, evenly spread, so every block differs. Hashes of single rows are as large as the changes, and both sides read 870 GB |
| Let the other replicas keep their flushed files | Compact, but there is no other replica when a range is lost, and the files follow neither moves nor splits |
| Refuse writes to a lost range, and keep the log of the moment before | Needs a gap in the Raft log, and the sequencer cannot see blind writes |
| **Another node follows the order in place of the absent one** | Chosen |

The keeper reuses the subscriber and the pipeline unchanged, with a fixed set of keys, and the returning node applies the saved steps as it applies any other. The sequencer and the commit log know nothing of it. It is the same path for a 4-minute restart and for a lost range, so the rare case is exercised by the common one.

With trimming no longer a reason to evict, an intact replica stays until its replacement is current, as in any move. That removes the first fault without a grace period to tune.

## Durability

A handoff log replaces three copies in the commit log by one. That is enough while its ranges have a current replica, which has the same writes. For a range with none, the logs are the only copies, so trimming waits for as many keepers as a batch has copies. With fewer healthy storage nodes than that, the commit log is kept, and writes are refused at 2 GiB of order records. Idle ticks still add about 15 MB an hour then.

The price of a longer rebuild delay is time on two copies: 15 minutes instead of 2. The rebuild that follows is [much faster](range-copies.md), so at the target size the whole exposure is shorter. A range with one current copy waits only 2 minutes.

## When to rebuild

`test/measure/repair BINARY BINARY absence` with `STORE_NODES=6 HISTORY=3000000 RATE=2200`: one node of six is down for 10 minutes under 300 payments a second. One run each, on a shared machine, so only the byte counts mean anything. The keeper's own pulls equal the handoff log.

| A rebuild starts early when | Written to its ranges | Kept | Replayed | Copied | Moved / written | Whole after |
|---|---|---|---|---|---|---|
| The handoff log is about as large as the data (1645ebe) | 544 MB | 544 MB | 547 MB | 2,047 MB | 5.8 | 91 s |
| **It is four times as large** (53594e5) | 332 MB | 332 MB | 334 MB | 45 MB | **2.1** | 5 s |

The first rule was the usual break-even, and it was wrong: a rebuild moves the data away, and balancing then moves it back. The 45 MB are balancing moves among the other nodes.

## Faults found on the way

- A report was matched by node id alone, so a delayed one from a former process counted for a node with another disk. The registered process id is now in the topology. Registering again on a mismatch would let two live processes take turns, so the older one stops, and a registration names the epoch that it knows, so that a delayed one is refused.
- A log node whose disk was full of other data made every commit log count as over its budget.
- After a change of leader, a node that had never reported seemed up to 75 s less absent than it was. A pause test on real processes took 78 s instead of 3.
- The first test of wrong disks proved nothing: its cluster was so young that the empty nodes replayed the whole order.

## Not measured

The keepers of a whole zone at full size. Each pulls every batch that touches its node, so the log nodes would read each batch about 13 more times.
