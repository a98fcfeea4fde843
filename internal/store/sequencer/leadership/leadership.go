// Package leadership decides which voter should lead, from facts that every voter measures in the same way.
// It does no I/O, and changes only speed and availability: Raft keeps any choice safe.
//
// The facts give each voter a rank that does not depend on who leads, and the role moves only to a strictly
// better rank. So constant facts cause at most one transfer, and the intervals below bound those of changing facts.
package leadership

import (
	"cmp"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/platform/scheduling"
)

const (
	// HoldDuration is how long a voter must outrank the leader. It exceeds the time
	// between the moments at which two voters notice the same failed node.
	HoldDuration time.Duration = 3 * time.Second
	// slowHoldDuration replaces it for a small gain in speed, since hosts withhold CPU time in bursts.
	slowHoldDuration time.Duration = 10 * time.Second
	// stallHoldDuration replaces it for a large gain in speed, since a backlog grows meanwhile. The measure
	// itself already ignores a single pause. It exceeds the interval of the probes that fetch Facts.
	stallHoldDuration time.Duration = 1250 * time.Millisecond
	// MinTransferInterval is the least time between two transfers in the cluster, apart from
	// those to an earlier region, which cannot repeat without a transfer or an election between them.
	MinTransferInterval time.Duration = 30 * time.Second
	// retryInterval is the least time between two transfers by one voter. A failed one stalls commits.
	retryInterval time.Duration = 10 * time.Second
	// refusalRetention is how long a voter that has accepted no connection ranks last.
	// Only clients of a leader can show that it does so again.
	refusalRetention time.Duration = 10 * time.Minute

	// Each failure of the leader's region stalls commits. So from the third return to an earlier
	// region within returnRetention, each multiplies HoldDuration by returnBackoffFactor.
	returnRetention       time.Duration = 10 * time.Minute
	returnBackoffFactor   time.Duration = 4
	maxReturnBackoffCount int           = 3

	// A scheduling delay is worth a transfer within a region from slowMargin, and to a later one from stallMargin.
	slowMargin  time.Duration = 2 * time.Millisecond
	stallMargin time.Duration = 20 * time.Millisecond
	// linkMargin is the same for a QuorumDelay. It exceeds two round trips between regions.
	linkMargin time.Duration = 400 * time.Millisecond
)

// Reason is the cause of a transfer, for the log and as a metric's label.
type Reason string

// The first five are differences in rank. With the others, the leader must leave whatever its rank.
const (
	ReasonConnections Reason = "refused_connections"
	ReasonReach       Reason = "unreached_nodes"
	ReasonSlowLink    Reason = "slow_link"
	ReasonSlowMachine Reason = "slow_machine"
	ReasonRegion      Reason = "region"
	ReasonStalledDisk Reason = "stalled_disk"
	ReasonRemoval     Reason = "removal"
	ReasonShutdown    Reason = "shutdown"
)

// Facts is what a voter reports about itself.
type Facts struct {
	// ReachedNodeCount counts the store nodes that have recently answered the voter and called it back, itself included.
	ReachedNodeCount int `json:"reached_node_count,omitempty"`
	// QuorumDelay is the time in which a majority of the voters did so, which takes two round trips.
	QuorumDelay time.Duration `json:"quorum_delay,omitempty"`
	// SchedulingDelay is the measure of package scheduling.
	SchedulingDelay       time.Duration `json:"scheduling_delay,omitempty"`
	HasRefusedConnections bool          `json:"has_refused_connections,omitempty"`
	// LacksQuorum means that no majority of the voters is among the reached nodes, so it would lose the election.
	LacksQuorum bool `json:"lacks_quorum,omitempty"`
	// HasRecentTransfer means that the voter has started a MinTransferInterval, which has not ended.
	HasRecentTransfer bool `json:"has_recent_transfer,omitempty"`
	// ReturnCount counts the voter's transfers to an earlier region in the last returnRetention.
	ReturnCount int `json:"return_count,omitempty"`
}

// Voter is the leader's view of itself or of a responsive voter.
type Voter struct {
	Facts
	RaftID uint64
	// RegionIndex is the index of its region in the list of leader regions.
	RegionIndex int
	MatchIndex  uint64
	// IsReady means that its log is current, it can win an election, and it is not about to leave the group.
	IsReady bool
}

// minDelays holds the lowest SchedulingDelay and QuorumDelay of the compared voters.
type minDelays struct{ scheduling, quorum time.Duration }

// criterion is one part of a rank. A lower value is better.
type criterion struct {
	reason       Reason
	holdDuration time.Duration
	getValue     func(voter Voter, lowest minDelays) int
}

// criteria has the most important first.
var criteria = []criterion{
	{ReasonConnections, HoldDuration, func(v Voter, _ minDelays) int {
		return convertToInt(v.HasRefusedConnections)
	}},
	{ReasonReach, HoldDuration, func(v Voter, _ minDelays) int { return -v.ReachedNodeCount }},
	{ReasonSlowLink, HoldDuration, func(v Voter, lowest minDelays) int {
		return convertToInt(HasSlowLink(v.Facts, lowest.quorum))
	}},
	{ReasonSlowMachine, stallHoldDuration, func(v Voter, lowest minDelays) int {
		return convertToInt(scheduling.IsSlower(v.SchedulingDelay, lowest.scheduling, stallMargin))
	}},
	{ReasonRegion, HoldDuration, func(v Voter, _ minDelays) int { return v.RegionIndex }},
	{ReasonSlowMachine, slowHoldDuration, func(v Voter, lowest minDelays) int {
		return convertToInt(scheduling.IsSlower(v.SchedulingDelay, lowest.scheduling, slowMargin))
	}},
}

// HasSlowLink reports whether the QuorumDelay of facts is far above otherDelay, that of another voter.
func HasSlowLink(facts Facts, otherDelay time.Duration) bool {
	return scheduling.IsSlower(facts.QuorumDelay, otherDelay, linkMargin)
}

func convertToInt(isTrue bool) int {
	if isTrue {
		return 1
	}
	return 0
}

// compareRanks is negative if x is the better leader. Unless it is 0, it also returns the criterion that decides.
func compareRanks(x, y Voter, lowest minDelays) (int, criterion) {
	for _, deciding := range criteria {
		if order := cmp.Compare(deciding.getValue(x, lowest), deciding.getValue(y, lowest)); order != 0 {
			return order, deciding
		}
	}
	return 0, criterion{}
}

// findMinDelays requires at least one voter.
func findMinDelays(voters []Voter) minDelays {
	lowest := minDelays{voters[0].SchedulingDelay, voters[0].QuorumDelay}
	for _, voter := range voters {
		lowest = minDelays{min(lowest.scheduling, voter.SchedulingDelay), min(lowest.quorum, voter.QuorumDelay)}
	}
	return lowest
}

func findBest(voters []Voter, lowest minDelays) Voter {
	return slices.MinFunc(voters, func(x, y Voter) int {
		order, _ := compareRanks(x, y, lowest)
		return cmp.Or(cmp.Compare(convertToInt(y.IsReady), convertToInt(x.IsReady)), order,
			cmp.Compare(x.SchedulingDelay.Milliseconds(), y.SchedulingDelay.Milliseconds()),
			cmp.Compare(y.MatchIndex, x.MatchIndex))
	})
}

// ChooseSuccessor returns the best of followers for a leader that must leave. followers must not be empty.
func ChooseSuccessor(followers []Voter) Voter { return findBest(followers, findMinDelays(followers)) }

// Policy is the state of one voter, across its terms. The zero Policy is ready to use.
type Policy struct {
	// These are the times of this voter's last transfer, of the last one that
	// has started a MinTransferInterval, and of the last RecordRefusal.
	transferTime, intervalStartTime, refusalTime time.Time
	returnTimes                                  []time.Time // of its transfers to an earlier region
	// betterTimes holds, by Raft id, since when each follower has outranked this voter as the leader of term.
	betterTimes map[uint64]time.Time
	term        uint64
}

// BuildFacts adds the voter's past transfers to its measurements.
func (p *Policy) BuildFacts(reachedNodeCount int, schedulingDelay time.Duration, now time.Time) Facts {
	p.returnTimes = slices.DeleteFunc(p.returnTimes, func(returnTime time.Time) bool { return now.Sub(returnTime) >= returnRetention })
	return Facts{
		ReachedNodeCount: reachedNodeCount, SchedulingDelay: schedulingDelay, ReturnCount: len(p.returnTimes),
		HasRefusedConnections: now.Sub(p.refusalTime) < refusalRetention,
		HasRecentTransfer:     now.Sub(p.intervalStartTime) < MinTransferInterval,
	}
}

// RecordTransfer notes that this voter has started a transfer.
func (p *Policy) RecordTransfer(reason Reason, now time.Time) {
	p.transferTime = now
	if reason == ReasonRegion {
		p.returnTimes = append(p.returnTimes, now)
	}
	if reason != ReasonRegion && reason != ReasonRemoval && reason != ReasonShutdown {
		p.intervalStartTime = now
	}
}

// RecordRefusal notes that clients and a majority of the voters cannot open a connection to this voter.
func (p *Policy) RecordRefusal(now time.Time) { p.refusalTime = now }

// PlanTransfer returns the follower that should replace the leader of term, or an empty reason if none should.
// The leader calls it several times a second.
func (p *Policy) PlanTransfer(term uint64, leader Voter, followers []Voter, now time.Time) (Voter, Reason) {
	hasRecentTransfer := func(voter Voter) bool { return voter.HasRecentTransfer }
	isInInterval := leader.HasRecentTransfer || slices.ContainsFunc(followers, hasRecentTransfer)
	voters := slices.DeleteFunc(slices.Clone(followers), func(voter Voter) bool { return !voter.IsReady })
	voters = append(voters, leader)
	lowest, betterTimes := findMinDelays(voters), map[uint64]time.Time{}
	for _, voter := range voters {
		if order, _ := compareRanks(voter, leader, lowest); order < 0 {
			betterTimes[voter.RaftID] = now
			if earlierTime, isFound := p.betterTimes[voter.RaftID]; isFound && term == p.term {
				betterTimes[voter.RaftID] = earlierTime
			}
		}
	}
	p.term, p.betterTimes = term, betterTimes

	best := findBest(voters, lowest)
	_, deciding := compareRanks(best, leader, lowest)
	if deciding.reason == ReasonRegion {
		deciding.holdDuration = computeReturnHoldDuration(leader, followers)
	}
	betterTime, isBetter := betterTimes[best.RaftID]
	mayTransfer := now.Sub(p.transferTime) >= retryInterval && (!isInInterval || deciding.reason == ReasonRegion)
	if !isBetter || now.Sub(betterTime) < deciding.holdDuration || !mayTransfer {
		return Voter{}, ""
	}
	return best, deciding.reason
}

// computeReturnHoldDuration counts the returns of all voters, since any of them may have won the last election.
func computeReturnHoldDuration(leader Voter, followers []Voter) time.Duration {
	returnCount, duration := leader.ReturnCount, HoldDuration
	for _, voter := range followers {
		returnCount += voter.ReturnCount
	}
	for range min(returnCount-1, maxReturnBackoffCount) {
		duration *= returnBackoffFactor
	}
	return duration
}
