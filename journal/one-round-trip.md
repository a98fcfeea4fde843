# One wide-area round trip for a write

## Problem

In [three regions](regions.md), a write took two wide-area round trips: its batch went to a second region, and then its
order record did. Two shortcuts were known to be unsafe. A record that is ordered in parallel with its append can commit
without its batch. And a follower that answers its client makes the leader's committed version a stale read version.

## The design

**The gate** (626e3b69). A client sends its batch to all regions, and submits it once two log nodes of its own have
synced it. A leader in another region holds the submission until one of its region's log nodes reports a copy. A leader in
the same region orders it at once and marks it, and each voter outside that region holds the Raft *append* until it knows
of a copy outside. Raft tolerates any delay of a message. The leader marks a batch only while no majority is inside its
region and the voters are not changing, so a committed batch has two regions. The mark is the holder id 0, so the stored
encoding of a record is unchanged.

**Commit offers** (9993ca97). The leader answers a remote client at once, provisionally, and tells each remote voter the
index up to which that voter's own sync completes a majority. The client accepts the verdict when a local voter has applied
that version in that term. Read versions start from the last *offered* record, and are confirmed in the same way. A prototype
had used the last proposed one, which cost every read 1 ms. An offered record is already synced in the leader's region, and
a cluster without regions makes no offers, so there is no switch. A provisional verdict is an ordinary reply, and passes a proxy like any other.

## Each change

`TestRegionModel`, write p50 / p99 in ms. The first two rows had 2,000 calls a second in each region, and the third 4,900.
Round trips are 12 (A-B), 65 (A-C) and 50 ms (B-C), or 30 ms each. A leads. The target was the round trip plus 8 / 11.

| | A | B | C | 30 ms: leader's region | The others |
|---|---|---|---|---|---|
| Before (05845af9) | 29.5 / 31.6 | 29.6 / 31.6 | 82.5 / 84.5 | 65.3 / 67.4 | 65.8 / 68.1 |
| The gate | 18.5 / 20.3 | 29.8 / 32.0 | 83.1 / 85.3 | 36.4 / 38.4 | 66.0 / 68.2 |
| **And offers** | 18.1 / 20.1 | 19.0 / 20.9 | 71.7 / 73.7 | 36.1 / 38.0 | 37.1 / 39.4 |
| The same at 1 call a second, so that the clients are idle | 16.5 / 17.1 | 16.8 / 17.4 | 69.8 / 70.5 | 34.4 / 35.0 | 34.9 / 35.5 |
| Reads before | 13.0 / 14.0 | 13.0 / 14.2 | 66.1 / 67.6 | 31.0 / 32.1 | 31.1 / 32.5 |
| Reads with offers | 13.0 / 14.3 | 13.7 / 15.0 | 66.8 / 68.2 | 31.1 / 32.5 | 31.8 / 33.2 |

One run at 5 calls a second had a p99 of 63 ms in one region, from about 270 writes; the cause was not found.
The first version made no offer while a change of the topology was pending, which raised the remote p99 to 27, 79 and 65 ms.
That guard was needless, because the leader refuses every plan of placement that was made for an earlier epoch.

Real processes had a network namespace for each region, data in memory, and 660 calls a second on four cores of a busy machine.
These are the medians of three alternating runs, with the worst p99 in brackets. The target was the round trip plus 15 / 30.

| | Write in A | B | C | Read in A | B | C |
|---|---|---|---|---|---|---|
| 05845af9 | 28.7 / 34 (43) | 28.7 / 35 (43) | 84 / 90 (94) | 13.3 / 16 | 13.3 / 17 | 68 / 72 |
| 2909bf45 | 15.6 / 23 (25) | 15.6 / 23 (25) | 72 / 78 (80) | 13.3 / 16 | 13.3 / 17 | 68 / 72 |

An earlier run, with the machine busier, gave 19 / 44, 20 / 44 and 76 / 139. The destruction of the leader's region as another
returned stalled commits for 0.93 s, in one run. No run had a violation.

**The target of 4 kB a payment between regions was not shown,** and [later runs miss it](regions.md#where-the-bytes-go). With TCP and TLS, those processes sent 1.3 MB/s at 90 payments
a second (1.4 before), 5.1 kB a payment at 1,000, and 3.3 and 3.6 kB at 2,000. There they were overloaded, which makes messages
fewer and larger. From the rate at 1,000 and 2.95 kB of batches, a cluster with spare CPU should need at least 4.0 kB at 2,000. Offers replace the appends that
only carried a commit index, so the model's bytes are unchanged: 1,310 to 1,390 at 2,000 payments a second, against 1,400.

## Guards

Each guard was removed in turn, and the simulation run with seeds from 30000.

| Mutation | Test | Failing seeds | Symptom |
|---|---|---|---|
| No gate | `TestLossOfARegionWhoseBatchesAreLate` | 8 of 8 | Storage waits for a lost batch |
| The gate delays the acknowledgement instead of the append | The same | 4 of 8: all in which nothing can be forwarded | The same |
| Readers ask only the listed holders | The same | 4 of 8: all the others | The same |
| A log opens only after its node has registered | `TestRestartsWhileBatchesAreLate` | 6 of 8 | No commit |
| Read versions are the leader's committed ones | `TestCommitsThatOnlySomeVotersKnow` | 6 of 6 | The history check fails |
| The client does not confirm a verdict | The same | 6 of 6 | The same |
| An offer counts one voter too few | The same | 4 of 5; a sixth was stopped after two minutes | The same, or storage has applied a lost record |
| A voter confirms a version in any term, and the client waits 2 s for it | The same | 6 of 6 | The history check fails |

With the guards, 500 of 500 seeds of `TestLossOfARegion` passed (d0f8ac3d), with stalls of 0.75 s at the median and 1.41 s at most.
So did 80 regional seeds of `TestRandomFaults`, and 8 of each test in the table.

## What went wrong

Every bug was one of liveness. While a record is held, nothing commits, so nothing that releases it may depend on a commit.

| Found by | Cause | Fix |
|---|---|---|
| A stall of 4.6 s, in 1 of 40 seeds | The voter had the batch forwarded to the lost region, since its own still counted as down. The leader stepped down, and then tied with its neighbor in three elections | The voter's own region comes first, and a leader that has stepped down campaigns last (6b3b6e60) |
| No service after a power cut of all nodes, in about 1 of 20 seeds | A cold start must keep the longest log, and a log node served only once its registration had committed | It forwards and stores batches before that, and announces a new address to the voters (18878b7e) |
| No service after a drain of two regions, in 1 of 5 | One record made every remote log node ineligible | A draining node counts if it will outlast the batch (4634b4fb) |
| Stalls of 1.50 to 1.93 s, in 3 of 500 | A voter that returned from a partition held an append far ahead of its log, which Raft would have refused, so it did not catch up | Such an append is refused at once (d0f8ac3d) |
| A review, and then the simulated store | A follower [judged a held record without its leader's commit index](bugs/held-record-without-commit-index.md) | That index is stepped first (8476f796) |
| A stall of 1.505 s, in 1 of 220; not caused by the gate | With one log node at home, each batch counted on a node of the lost region | While a region may be lost, every other gets enough copies (96cb54f8) |

For the cold start, two simpler fixes were rejected without being built. Dropping the held record is unsafe, since the one
voter that had appended it may have a rolled-back disk. Waiving the gate after a timeout commits a batch that has one region.

## One protocol

There is one mechanism: a submission lists the copies that the client has seen, and notices supply the rest. Only the moment
of the submission differs. Inside one region, the regional rule amounts to submitting after all copies, and that still loses
in a small cluster. Write p50 in ms in `TestPeakModel`, with three nodes of each role, three runs each:

| Network; calls a second of each API node | Submitted first | Submitted after all copies |
|---|---|---|
| Tunnels; 500 | 12.2, 12.3, 12.4 | 12.7, 12.8, 12.8 |
| Tunnels; 13,750 | 15.3, 15.3, 15.4 | 16.3, 16.3, 16.4 |
| 0.1 ms links and 0.3 ms syncs; 500 | 2.5, 2.5, 2.5 | 2.7, 2.7, 2.7 |

So small clusters keep the early moment, and [large ones](leader-threads.md) the late one. The half of the simulation's seeds
that force relays now also submit late, as a large cluster does. Nine runs of the first row gave 12.0 to 12.2 ms both before
these changes and after them (087c49d4).

## What stands in the way

- A transaction of 64 KiB or more takes two round trips, because a voter that waited for its transfer would delay every commit.
  So does a write from a region with one running log node, and the eight batches after a failed early submission.
- A lost packet blocks its TCP connection for a round trip, and a submission, its verdict and a voter's Raft messages have no second path.
  That probably explains a write's p99 on separate machines with 0.05% loss, which was about two round trips above the median.
- A batch that is late in every remote region delays all commits, and so reads, by 30 ms and a round trip.
- If both home copies of a held batch are lost, the leader steps down and another region overwrites the record. That needs the
  three other voters. With a third failure, or in a cold start, the cluster waits for a holder, or for a forced recovery from a voter in another region.
- If every log node outside the leader's region is lost while a record is held, [new nodes cannot register](bugs/held-record-without-remote-log-node.md).
  An empty node with the name of a lost one releases the record.
