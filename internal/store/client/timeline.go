package client

import (
	"sync/atomic"

	"github.com/beacon-ledger/lamina/internal/calltrace"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// A timeline holds the milestones of work that callers wait for, from which each derives its phases. The
// fields are atomic because a caller that has timed out reads them while the work goes on.
//
// A step of the sequencer names the leader at its start: after a failover, that one caused the delay.

// sharedStep is one step of a timeline.
type sharedStep struct {
	// end is nil until the step has ended.
	end atomic.Pointer[calltrace.Milestone]
	// lateNode is the latest node that was overdue, or nil. It caused the delay even if another answered.
	lateNode atomic.Pointer[wire.Node]
}

func (s *sharedStep) finish(peer string) { s.end.Store(calltrace.NewMilestone(peer)) }

// reportPhase returns false if the step has not ended. It then has all the remaining time.
func (s *sharedStep) reportPhase(timer *calltrace.Timer, phase calltrace.Phase, getPeer func() string) bool {
	end := s.end.Load()
	var peer string
	switch late := s.lateNode.Load(); {
	case late != nil:
		peer = late.Address
	case end != nil:
		peer = end.Peer
	case getPeer != nil:
		peer = getPeer()
	}
	if end == nil {
		timer.EndPhase(phase, peer)
	} else {
		timer.EndPhaseAt(phase, end, peer)
	}
	return end != nil
}

// readTimeline is that of a readCall. The end of replies is the latest reply so far.
type readTimeline struct{ version, replies sharedStep }

// A result that is no longer needed delays nobody, so markLate and recordReply ignore a finished operation.

func (o *readOperation) markLate(node *wire.Node) {
	if !o.isFinished.Load() {
		o.call.timeline.replies.lateNode.Store(node)
	}
}

func (o *readOperation) recordReply(reply *calltrace.Milestone) {
	if !o.isFinished.Load() {
		o.call.timeline.replies.end.Store(reply)
	}
}

// reportReadPhases gives the time in which both steps of a fresh read were in progress to its version.
func (c *Client) reportReadPhases(timer *calltrace.Timer, timeline *readTimeline, isFresh, isDone bool) {
	if isFresh && !timeline.version.reportPhase(timer, calltrace.Version, c.locator.GetLeader) {
		return
	}
	replies := &timeline.replies
	if !isDone {
		replies = new(sharedStep)
		replies.lateNode.Store(timeline.replies.lateNode.Load())
	}
	if replies.reportPhase(timer, calltrace.Read, nil) {
		timer.EndPhase(calltrace.Loop, "")
	}
}

// batchTimeline is that of a batch. Each step ends, unless an earlier one has not.
type batchTimeline struct{ gathering, appends, verdict sharedStep }

// finishGathering also finishes the appends of a batch that needs none.
func (t *batchTimeline) finishGathering(needsAppends bool) {
	t.gathering.finish("")
	if !needsAppends {
		t.appends.end.Store(t.gathering.end.Load())
	}
}

// observeAppends follows each event of a replication: a result from lastNode, or else a timeout.
func (t *batchTimeline) observeAppends(attempts []appendAttempt, lastNode wire.NodeID, isDurable bool) {
	var lastAddress string
	for _, attempt := range attempts {
		if attempt.state == appendOverdue {
			t.appends.lateNode.Store(attempt.node)
		} else if attempt.node.ID == lastNode {
			lastAddress = attempt.node.Address
		}
	}
	if isDurable {
		t.appends.finish(lastAddress)
	}
}

func (c *Client) reportCommitPhases(timer *calltrace.Timer, timeline *batchTimeline) {
	if timeline.gathering.reportPhase(timer, calltrace.Batch, nil) &&
		timeline.appends.reportPhase(timer, calltrace.Append, nil) &&
		timeline.verdict.reportPhase(timer, calltrace.Verdict, c.locator.GetLeader) {
		timer.EndPhase(calltrace.Loop, "")
	}
}
