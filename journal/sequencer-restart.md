# When a restarted sequencer may vote

## Problem

Raft assumes that a node remembers its votes and acknowledgements. A disk restored
from a snapshot, or one that ignored a sync, breaks that silently. With three
voters, the leader and one follower commit a batch, the follower's disk is rolled
back, and it elects the third voter, which never saw the batch. Reusing the Raft id
from the disk elects that leader in `TestRolledBackVoterFormsNoMajority`.

## Options

| Option | Result |
|---|---|
| Trust the disk | Loses acknowledged commits, as above. |
| Always rejoin as a new member | Safe, but never resumes after a majority restarts. |
| Rejoin while there is a leader; otherwise ask all voters but one for their terms and logs, once | The first plan. The model check finds lost commits and two leaders in one term. |
| The same, with two rounds, a fence and a stricter pre-vote | Chosen. |

The old and the new id share one log and one hard state. An id is only a label that
says which promises count, so a rejoin copies nothing that the node already has, and
a cold start in the middle of a rejoin needs no second copy to fall back to.

## What was wrong in the first plan

1. **One round of reports is not enough when some voters are still running.** The
   absent leader holds the forgotten acknowledgement. A running reporter
   acknowledges the entry just after its report, and the entry commits although no
   report has it. So reporters first raise their term durably, and report again.
2. **PreVote does not bound a candidate's term.** The library grants a pre-vote for
   any higher term, so a candidate whose vote requests are lost can be several terms
   ahead of every reporter, and hold a forgotten vote there. A voter now raises its
   term to one below the candidate's before it answers.
3. **A joint configuration is wrong for a rejoin.** It holds both ids of one node.
   Seed 122 of the first 300 of `TestRandomFaults` restarted all three voters in
   that state and erased one disk. The outgoing majority then needed the old id and
   the incoming one the new id, and no leader was ever elected. Both sets are the
   same machines, so the id is now replaced in one step. Only a replacement by
   another node is joint. The model missed this because it checks safety only.

## Model check

`membership/model_test.go` explores every execution of an abstract Raft group, with
the real `PlanColdStart`. One restart may erase the disk or roll it back to any
prefix. It checks one leader per term, leader completeness and read version
confirmation. A pre-vote, a round of reports and a rejoin are one step each, and the
set of nodes is fixed; only the simulation interleaves those and replaces nodes.

| Voters | Campaigns | Restarts | States, up to symmetry | Violations |
|---|---|---|---|---|
| 3 | 3 | 3 | 1,626,070 | 0 |
| 5 | 3 | 2 | 16,719,183 | 0 |
| 5 | 2 | 3 | 5,500,382 | 0 |

Removing any one of six rules gives a violation, which is also a test. The model's
first three reports against the full rule were its own bugs: a candidate kept
campaigning after it followed the leader of its term, an entry committed by a later
term was demanded of the leaders in between, and two rejoins in one term shared a log
entry. With the one-step rejoin, 1,000 seeds of `TestRandomFaults` passed.

## Guards and the tests that fail without them

Each guard was removed or weakened by an edit, one at a time, and the test failed.

| Guard | Test |
|---|---|
| A duplicate of a proposed batch; of an applied batch | `TestBatchIsOrderedOnce` |
| Expiry; bound on the lifetime; verdict retention; unknown instead of expired | `TestExpiryAndVerdictRetention` |
| Compaction stops at the trim version | `TestRecordsAreKeptUntilTrimmed` |
| A new leader's conflict horizon | `TestNewLeaderAbortsEarlierReadsAndContinuesVersions` |
| No read version before a record of the leader's term | `TestNewLeaderAnswersNothingBeforeItsFirstCommit` |
| No verdict before the commit; voters report their current term | `TestDeposedLeaderAnswersNothing` |
| Acknowledgements wait for the sync | `TestVerdictWaitsForTheDisksOfAMajority` |
| The view is published with each verdict (delayed by up to a tick) | `TestRollingRestart` |
| At most one batch per microsecond | `TestBurstDoesNotRunVersionsAheadOfTime` |
| Median wall time | `TestWallTimeIgnoresOneFaultyClock` |
| A proposal is checked against the proposed epoch | `TestProposalsAndWatch` |
| No record before the full first voter set | `TestInterruptedBootstrapWaitsForAllVoters` |
| Bootstrap asks the other voters | `TestBootstrapRefusesExistingCluster` |
| A new id at each start; all voters but one | `TestRolledBackVoterFormsNoMajority` |
| Minimum candidate log, and its check on votes | `TestColdStartElectsOnlyTheMostAdvancedLog` |
| Durable fence; no vote in its term; pre-vote raises the term | `TestTermRulesOfAColdStart`, which checks the mechanisms; the model shows the harm |
| A rejoin is not joint | `TestColdStartAtEachStepOfARejoin` |
| A learner is added to the snapshot that it receives | `TestVotersCatchUpFromASnapshot` |
| Forced recovery: version jump, index jump, refusal of diverged storage | `TestForceRecovery` |

Two guards have no such test. `DisableProposalForwarding` is redundant, since only
the goroutine that owns the Raft node proposes, and only while it leads. The order
of publishing and sending within one step cannot be observed on a simulated clock.

## Forced recovery

A storage node may have applied records that the surviving sequencer lacks. If the
versions continued, new ones would fall inside the lost history and that node could
answer from it. So the version jumps by the elapsed wall time plus 10 s, and a
subscriber whose version is not a record boundary is refused. The cost is that store
time runs up to 10 s ahead, once. Answering "trimmed" instead was rejected: it tells
a storage node that it must be rebuilt, and every replica of a range might be told so.

## A restart while a minority is down

With one of three voters down, a restart of a second stopped the cluster until the
third returned, although two intact disks were running. The restarted node cannot
exclude that the two others of some moment elected a leader, committed, and that its
own disk has lost this.

| Option | Result |
|---|---|
| Trust a clean shutdown marker | Unsafe: a disk snapshot taken after a shutdown has the marker too. |
| Trust the running node if it was the leader | Unsafe: it cannot tell a restart from a partition in which the others moved on. |
| Remove the failed voter while there is still a quorum | Released in 0.2.0 (ecdcccc), then deleted. |
| Wait for the third voter, or replace it from a spare node | Chosen. |

The removal kept the quorum size, and we took that for the whole cost. But two of two
voters cannot start cold with one erased disk. A node that was stopped for 8 s and one
lost disk left three running nodes without a leader for good, where three voters recover
unattended (`TestLostDiskAfterAVoterRemovalNeedsNoForcedRecovery`). A stall that ends when
a node returns is better than one that needs a forced recovery.

## Wrong clocks, one after another

The wall time was the median of each voter's last sample. A voter whose clock was an hour
ahead lost power, the leader's clock then jumped too, and the wall time stayed an hour
ahead for the 40 s of the test.

| Option | Result |
|---|---|
| Expire samples | Not enough: a corrected clock's sample was under a second old, and gave a wrong time for 750 ms. |
| Take the median of one round of probes | A round's samples are still a round trip apart. |
| Also confirm a step of over 2 s in a second round | Chosen. A new leader no longer waits 50 ms for a third sample, since the last order record is its reference. |

## Two defects of the log

- Recovery searches for intact frames beyond a damaged one, to tell a torn last write
  from corruption. An item that held the bytes of a frame was found by that search, and
  could set the term. Checksums are now seeded with a random salt per segment. Trusting
  the torn frame's length would have needed no new format, but the header's sector can
  be the one that was lost.
- After a failed `fsync`, Linux serves the pages from its cache and never writes them, so
  the sync at the next open proved nothing. The last frame is now written again first.
