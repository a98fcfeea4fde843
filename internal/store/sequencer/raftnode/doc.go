// Package raftnode is the only user of the Raft library's RawNode.
//
// The sequencer departs from the library's documented contract in the ways listed
// here. Each relies on behavior that a library upgrade can change without notice,
// so each has a test in departures_test.go. Read this list before an upgrade, then
// run those tests and the sequencer's TestRandomFaults with many seeds.
//
//  1. Entries count as stored before their sync (Node.AppendEntries). The library
//     applies only stored entries, so a leader's slow disk would delay every commit.
//     This is safe because the messages that count towards a majority, including the
//     leader's acknowledgement to itself, still wait for the sync.
//
//  2. Only a leader is ticked (Node.TickLeader). The library's election timer adds a
//     random delay of up to one more timeout. The caller times elections with
//     Node.ForgetLeader and Node.Campaign. Timing never affects Raft's safety.
//
//  3. A forged storage response raises the term (Node.RaiseTerm). The library has no
//     call for that, but follows any higher term that it sees. A cold start needs it
//     to fence earlier leaders. Raising a term is always safe.
//
//  4. A pre-vote raises the voter's term to one below the candidate's (Node.Step).
//     The library grants a pre-vote for any higher term, but a cold start requires
//     that no candidate is more than one term ahead of a majority.
//
//  5. A leader steps down through two quorum checks at once (Node.StepDown). The
//     library's own check takes up to two timeouts. Stepping down is always safe.
//
//  6. A joint configuration is left with no log entry (Node.ApplyConfChange). The
//     library replaces a voter only through a joint configuration, which would need
//     a restarted node under both its ids. The old and the new voters are the same
//     nodes, so their majorities intersect, and every node takes the same step.
//
//  7. A received snapshot is made to name its receiver as a learner (Node.Step). The
//     library refuses it otherwise, and a snapshot is older than the entry that adds
//     a new learner. A learner does not vote.
//
//  8. A forged heartbeat advances a follower's commit index (Node.AdvanceCommit), which may then
//     exceed the leader's. The caller has evaluated the leader's commit rule. The response is dropped.
//
//  9. Log.Entries returns no entry and no error while it reads applied entries from the disk. The library
//     expects at least one, and would otherwise send a snapshot. It sends an empty append instead, and asks
//     again after the next heartbeat.
//
// The sequencer also drops two kinds of redundant message (transport.go), which Raft
// must tolerate like any lost message.
//
// A Node is not safe for concurrent use.
package raftnode
