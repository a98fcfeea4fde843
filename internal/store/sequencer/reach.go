package sequencer

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/leadership"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file measures the facts of package leadership.

// methodCallBack has the caller's address as its payload. It succeeds once the caller has answered a call on the
// receiver's own connection, which is the one that the receiver's reports and Raft responses take.
const methodCallBack rpc.Method = 67

// callBackTimeout is that of a report or a read version, for each of the two round trips.
const callBackTimeout time.Duration = 2 * time.Second

var errCallBackFailed error = errors.New("the call back to the voter failed")

func (s *Sequencer) handleCallBack(payload []byte, reply rpc.Reply) {
	s.config.Client.Start(string(payload), wire.MethodGetTerm, nil, func(_ []byte, err error) {
		if err != nil {
			reply.Fail(errCallBackFailed)
			return
		}
		reply.Send(nil)
	})
}

// reachRounds holds the reply counts of a voter's last rounds of calls to all store nodes, the newest first.
// The newest is incomplete, so a node counts as unreached once it has answered none for two rounds.
type reachRounds [3]*reachRound

// reachRound counts the nodes that have answered within callBackTimeout, and the voters among them.
type reachRound struct {
	startTime             time.Time
	quorumSize            int64
	nodeCount, voterCount atomic.Int64
	// quorumDelay is nil until quorumSize voters have answered.
	quorumDelay atomic.Pointer[time.Duration]
}

func (r *reachRound) addReply(isVoter bool) {
	delay := time.Since(r.startTime)
	if delay >= callBackTimeout {
		return
	}
	if isVoter && r.voterCount.Add(1) == r.quorumSize {
		r.quorumDelay.Store(&delay)
	}
	r.nodeCount.Add(1)
}

// measureReach starts a round each probeTicks on a voter.
func (r *raftMember) measureReach() {
	if r.tickCount%probeTicks != 0 {
		return
	}
	copy(r.reachRounds[1:], r.reachRounds[:])
	round := &reachRound{startTime: time.Now(), quorumSize: int64(len(r.state.Configuration.Voters)/2 + 1)}
	r.reachRounds[0] = round
	if r.state.TargetVoterCount == 1 || !r.state.Configuration.IsMember(r.self.RaftID) {
		return
	}
	for _, node := range r.state.Topology.Nodes {
		isVoter := r.state.Configuration.Voters.FindName(node.Name) >= 0
		if node.Name == r.self.Name {
			round.addReply(isVoter)
			continue
		}
		r.config.Client.Start(node.Address, methodCallBack, []byte(r.self.Address), func(_ []byte, err error) {
			if err == nil {
				round.addReply(isVoter)
			}
		})
	}
}

// buildFacts takes the best result of the last rounds for each measure.
func (r *raftMember) buildFacts() leadership.Facts {
	var reachedNodeCount int64
	quorumDelay := callBackTimeout
	for _, round := range r.reachRounds {
		if round == nil {
			continue
		}
		reachedNodeCount = max(reachedNodeCount, round.nodeCount.Load())
		if delay := round.quorumDelay.Load(); delay != nil {
			quorumDelay = min(quorumDelay, *delay)
		}
	}
	var schedulingDelay time.Duration
	if r.config.GetSchedulingDelay != nil {
		schedulingDelay = r.config.GetSchedulingDelay()
	}
	facts := r.leadership.BuildFacts(int(reachedNodeCount), schedulingDelay, time.Now())
	facts.QuorumDelay, facts.LacksQuorum = quorumDelay, reachedNodeCount > 0 && quorumDelay == callBackTimeout
	return facts
}
