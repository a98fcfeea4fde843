# Failed reads, repair, and the comparison of replicas

## The problem

In 0.2.0, five flipped bits on one node made 58 of 400 consistent reads old, while the status was healthy. One transient EIO during a range move did the same. Pebble v2.1.7 ignores the error of the seeks with which an excise finds a table's new bounds, and drops that side of the table. Every copied page excises its span.

The repair had two faults of its own. It dropped a span once a peer said that it had the keys, although the peer had not read them. And a bad sector was only logged, because an EIO proves no damage and the repair was destructive.

## The excise

| Option | Result |
|---|---|
| Range tombstones instead | Not built. A compaction must still read the corrupt block to remove it, so it fails for ever |
| A tombstone over the whole corrupt table, for a delete-only compaction | Not built. A table of level 0 can span a twentieth of the node, which would be dropped before it is fetched |
| Rebuild the whole node | Not built. One bit costs hundreds of gigabytes, and three nodes with one bad block each could never recover |
| Read the bounds before the excise | A transient error can still hit the second read |
| **Abandon the directory from within the failed read** | Chosen. The manifest is never written, and the node reopens as after a crash |

Abandoning the disk is not enough. Pebble finishes the excise in memory, which also takes the rows from the open snapshots, so those refuse all keys first.

`TestNoFailedReadChangesARow` is the audit of the other paths. It runs each operation once for each of its reads, with an EIO or a flipped bit in only that read. Without the guard:

| Path | Result |
|---|---|
| Excise, with and without an ingested table | Loses rows |
| Splitting a table to make room for an ingested one | Loses rows, through the same code |
| Overlap checks, compactions, table statistics, point reads, scans in both directions | Lose nothing |
| Excise by a delete-only compaction | The same code on another goroutine, by reading. It is off by default, and now explicitly |

Seed 34 of the random test found one more: the size estimate of a cut table returns a wrong checksum without reporting it. The flush then failed as if the whole directory were damaged, which would have erased the node.

## The repair

Removing the damaged replica and adding a learner needs a spare node, or else drops before it fetches. So the repair stays local. It fetches its keys as the files of an [ingestion](ingestion.md), adds them to the write buffer, and the flush of that buffer excises the span. It needs no probe and no missing state, and a needless repair does no harm. So any failed read may start one, EIO included, and a read's EIO no longer reopens the database.

A source ends a page at its own first unreadable block, and the damaged node is its own last source. So replicas with different bad blocks repair each other.

Damage can exceed the memory, as with the footer of a level-0 table. Its excise must be one step, since a partial one reads the table. At first the keys beyond one write buffer were only read from a peer, then dropped, and then copied as a learner's are. Two replicas with such damage each confirmed the other's rows and both dropped them, so a guard refused those keys to other repairs. The rows were still lost if the peer stopped after the read: `TestLargeRepairLosesNoRowIfItsSourceStopsAfterTheFetch` ended without 1,206 of 3,000 rows.

| Option | Result |
|---|---|
| Replace one write buffer at a time, and excise at the end | Not built. The excise would remove the new rows too |
| Let the flush fetch the rows | Not built. A peer that stops would block every flush |
| Link the fetched files into the flush unchanged | Not built. It saves a write only for files with no later write and no stream row |
| **Stage every fetched file on disk** | Chosen. The write buffer refers to the files, and its flush merges them with the later writes |

There is now one path for every size. The overflow, its guard and the jitter of retries are deleted. The cost is that the rows are written twice, need twice their size on disk, and make one long flush. None of that was measured at scale. Stale keys in a damaged span, which were also dropped first, now keep the fetched rows.

At first every attempt located the damage again. One test then took 21 s, probably because Pebble searches each corrupt block for a single flipped bit.

## The comparison

Checksums cannot find rows that a bug has dropped. The first replica of each range therefore compares digests in the background, with the code of `lamina verify`. If each replica checked itself against one peer, no message would be needed to tell the loser, but every row would be read six times instead of three.

An outvoted span first used the repair of damage, with a mark in memory. The replica could then copy its own wrong rows, served them again after a restart, and stayed unreadable after `accept-outdated`. Its keys now become missing, as a learner's are, and keep their rows until a page replaces them.

24 million rows (4.25 GB, 1.18 GB stored) took 9.0 s on three nodes that shared four cores, and 11 CPU-seconds on the one that was measured. At that rate 4 TB takes about 2 CPU-minutes on each of 250 nodes.

## The backlog

Copies and commits were gated by Pebble's count of level-0 sublevels. Flushes that each overlap only the previous one add a sublevel each, but Pebble compacts by the overlap depth, which stays at 2. Its own fill factor leaves out the tables that are being compacted, and so would hide a slow compaction. The engine computes the depth from the list of tables, which takes 11 ms with 18,000 of them, and only when the sublevels exceed the compaction threshold.
