package sequencer

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/leadership"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file measures the facts of package leadership.

// methodCallBack has the caller's address as its payload. It succeeds once the caller has answered a call on the
// receiver's own connection, which is the one that the receiver's reports and Raft responses take.
// The response is that call's round trip in nanoseconds (8 bytes). Unlike the caller's own timing, it excludes
// the queue of Raft appends, which any leader would have.
const methodCallBack rpc.Method = 67

// callBackTimeout is that of a report or a read version, for each of the two round trips.
const callBackTimeout time.Duration = 2 * time.Second

var errCallBackFailed error = errors.New("the call back to the voter failed")

func (s *Sequencer) handleCallBack(payload []byte, reply rpc.Reply) {
	startTime := time.Now()
	s.config.Client.Start(string(payload), wire.MethodGetTerm, nil, func(_ []byte, err error) {
		if err != nil {
			reply.Fail(errCallBackFailed)
			return
		}
		reply.Send(binary.LittleEndian.AppendUint64(nil, uint64(time.Since(startTime))))
	})
}

// reachRounds holds the reply counts of a voter's last rounds of calls to all store nodes, the newest first.
// The newest is incomplete, so a node counts as unreached once it has answered none for two rounds.
type reachRounds [3]*reachRound

// reachRound counts the nodes that have answered within callBackTimeout, and the voters among them.
type reachRound struct {
	startTime  time.Time
	quorumSize int

	mu        sync.Mutex
	nodeCount int
	// voterDelays is sorted.
	voterDelays []time.Duration
}

func (r *reachRound) addReply(isVoter bool, roundTrip time.Duration) {
	delay := min(time.Since(r.startTime), 2*roundTrip) // a queue on the receiver's connection counts once
	if delay >= callBackTimeout {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.nodeCount++
	if isVoter {
		r.voterDelays = append(r.voterDelays, delay)
		slices.Sort(r.voterDelays)
	}
}

// getResult returns callBackTimeout as quorumDelay until quorumSize voters have answered.
func (r *reachRound) getResult() (nodeCount int, quorumDelay time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.voterDelays) < r.quorumSize {
		return r.nodeCount, callBackTimeout
	}
	return r.nodeCount, r.voterDelays[r.quorumSize-1]
}

// measureReach starts a round each probeTicks on a voter.
func (r *raftMember) measureReach() {
	if r.tickCount%probeTicks != 0 {
		return
	}
	copy(r.reachRounds[1:], r.reachRounds[:])
	round := &reachRound{startTime: time.Now(), quorumSize: len(r.state.Configuration.Voters)/2 + 1}
	r.reachRounds[0] = round
	if r.state.TargetVoterCount == 1 || !r.state.Configuration.IsMember(r.self.RaftID) {
		return
	}
	for _, node := range r.state.Topology.Nodes {
		isVoter := r.state.Configuration.Voters.FindName(node.Name) >= 0
		if node.Name == r.self.Name {
			round.addReply(isVoter, 0)
			continue
		}
		r.config.Client.Start(node.Address, methodCallBack, []byte(r.self.Address), func(response []byte, err error) {
			if err == nil && len(response) == 8 {
				round.addReply(isVoter, time.Duration(binary.LittleEndian.Uint64(response)))
			}
		})
	}
}

// buildFacts takes the best result of the last rounds for each measure.
func (r *raftMember) buildFacts() leadership.Facts {
	var reachedNodeCount int
	quorumDelay := callBackTimeout
	for _, round := range r.reachRounds {
		if round == nil {
			continue
		}
		nodeCount, delay := round.getResult()
		reachedNodeCount, quorumDelay = max(reachedNodeCount, nodeCount), min(quorumDelay, delay)
	}
	var schedulingDelay time.Duration
	if r.config.GetSchedulingDelay != nil {
		schedulingDelay = r.config.GetSchedulingDelay()
	}
	facts := r.leadership.BuildFacts(reachedNodeCount, schedulingDelay, time.Now())
	facts.QuorumDelay, facts.LacksQuorum = quorumDelay, reachedNodeCount > 0 && quorumDelay == callBackTimeout
	return facts
}
