# Replicas per region, and changing the regions

## Problem

With one replica a region, a read left the region whenever a node was down, and all three regions needed a full copy. The set of regions was inferred from the nodes' flags, so a misspelt `--region` was a fourth region that took replicas and a vote. One number meant both the copies of a batch and the replicas of a range, in about 30 places.

## Decisions

The topology records three regions, each with a count of replicas (38250c4e). The replication factor remains the copies of a batch, and the fewest replicas of a range. The options below were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| A node in an unlisted region | Its registration is refused. The leader remembers it for 5 s, so the status names it, and `lamina regions` checks the new layout against it | Joining as an idle member needs a third node state in every rule. Listing a region before its nodes exist lets a misspelt command drain a real region |
| Leaving a region out of the list | Refused without `--drain` | `lamina regions ohio` looks like a preference, and would remove two regions for good |
| Rebuilding a lost region's replicas | Only up to three a range | Keeping six would add 50% to the disks and writes of two regions that have just taken over its clients |
| Trimming beside a witness, while a full region is absent | The log is kept until it is over its budget, and then two replicas in one region suffice | Never trimming stops writes, so the layout would not survive a region. Trimming at once loses writes if the second region is destroyed while the first returns |
| A surplus replica | It leaves the region that has too many | Removing first those that are not current, as with three replicas: a move in one region would discard the intact disks of an absent one |
| The majority of a digest | More than half of the replicas that have a vote, and at least two | More than half of all replicas: after growth from three to six, three are copies with no vote, so nothing could be outvoted |
| Throttling | The worst third of a range's replicas is ignored | Ignoring one lets a slow region throttle 2, 2, 2. Ignoring a region's count lets 2, 2, 0 run on one region |
| Full disks | Ignored while the other replicas suffice for trimming | The rule for throttling: two full disks stopped all writes beside a witness, although two failed nodes did not (seed 37086) |
| Default | 1, 1, 1, or 2, 2, 0 if a region has no storage node | 2, 2, 2 doubles disk and storage CPU, and tolerates no more regions |

**Beside a witness, the limit of 1.5 s on a stall does not hold for one case:** a full region is destroyed just as the other returns. That one has the only replicas, and must first replay its absence. Two such seeds stalled for 1.6 s, and a longer absence takes longer. `TestLayoutsOfRegions` requires there that commits resume within 30 s, and that nothing is lost. Once the status allows the loss, the replay has ended, and the limit holds.

## Measurements

`TestRegionModel -replicas`, with round trips of 12, 65 and 50 ms, at 49ccb9c2. The figures are p50 / p99 in ms from the leader's region, and three runs differed by at most 0.4.

| Layout | Write | Read |
|---|---|---|
| 1, 1, 1 | 18.5 / 20.4 | 13.0 / 14.1 |
| 2, 2, 2 | 18.5 / 20.4 | 13.0 / 14.1 |
| 2, 2, 0 | 18.5 / 20.1 | 13.0 / 14.1 |

A client in the witness took 171 ms for a write instead of 72, so the status warns of an API node there.

A region with no replica of a range gets one learner first, and the others copy from that. In `TestRangeEntersARegionOnce` with 10 MB, the bytes between regions were 0.02 times the data for a second replica in each region, and 1.06 times for three replicas in a former witness.

One run on real processes, with no delay between them, started from a cluster of release 0.3.0 with 400,000 accounts. Under 1,000 calls a second it got a region by a rolling restart, grew to 1, 1, 1 and to 2, 2, 2, lost its leader's region, replaced that under a new name, became 2, 2, 0, lost and replaced a full region under its name, and returned to one region. None of 248,054 attempts was refused, no answer was wrong, and the longest stall was 218 ms.

In the simulation, a change of the regions with no fault stalled commits for at most 0.41 s in 79 runs.

## What failed

The simulation of these layouts found two permanent outages in the gate that lets a batch and its record cross together: after a power loss of all nodes, and when one command drained every log node outside the leader's region.

## What stands in the way

- Balancing compares a node with the mean of the whole cluster. Inside a region whose nodes are all below that mean, ranges stay uneven.
- A witness gets a copy of every batch, even if it is far.
- Two replicas of a region that share a zone after a rebuild are not moved apart for that reason.
