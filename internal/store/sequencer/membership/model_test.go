package membership

import (
	"cmp"
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

// This file explores every execution of an abstract Raft group, up to a bound
// on campaigns and restarts, in which one restart may lose synced data. The real
// PlanColdStart decides each cold start.
//
// A message is one step that may happen at any later time, or never. Candidates
// and leaders remember votes and acknowledgements that their senders have lost.
// A pre-vote, a round of reports and a replacement are one step each.

var isLongRun = flag.Bool("long", false, "use larger bounds in TestRestartRuleIsSafe")

const maxModelNodes = 5

// modelLog has bit 4t for the first entry of term t, and bit 4t+r for its configuration
// changes after restart r, up to 3. A greater value is a more advanced log.
type modelLog uint32

func (l modelLog) getLastTerm() uint8 { return uint8((bits.Len32(uint32(l)) - 1) / 4) }

type modelNode struct {
	log, minCandidateLog modelLog // log is 0 for an erased disk
	term, fenceTerm      uint8
	// campaign is the bit of the node's campaign in term, if any. votes and
	// acknowledgements are the campaigns that have counted this node.
	campaign, votes, acknowledgements uint8
	hasVoted, isLeader, isRestarted   bool
}

func (n *modelNode) raiseTerm(term uint8) {
	if term > n.term {
		n.term, n.hasVoted, n.campaign, n.isLeader = term, false, 0, false
	}
}

func (n *modelNode) getOwnTermEntries() modelLog { return n.log & (0xF << (4 * n.term)) }

func (n *modelNode) packFields() uint64 {
	packed := uint64(n.term)<<32 | uint64(n.fenceTerm)<<24 | uint64(n.campaign)<<16 | uint64(n.votes)<<8 | uint64(n.acknowledgements)
	for _, isSet := range [...]bool{n.hasVoted, n.isLeader, n.isRestarted} {
		packed <<= 1
		if isSet {
			packed++
		}
	}
	return packed
}

type modelState struct {
	nodes [maxModelNodes]modelNode
	// committed holds the entries that were committed in their own term, and
	// omitted those that the leader of some later term lacks.
	committed, omitted          modelLog
	electedTerms                uint16
	campaignCount, restartCount uint8
	hasLostData                 bool
}

type model struct {
	nodeCount                 int
	maxCampaigns, maxRestarts uint8
	// removedRule names the part of the restart rule that is left out.
	removedRule string

	configurations []Configuration
	visited        map[modelState]struct{}
	queue          []modelState
	violation      string
}

func (m *model) findViolation() string {
	var initial modelState
	m.configurations, m.visited = make([]Configuration, 1), map[modelState]struct{}{}
	for i := range m.nodeCount {
		initial.nodes[i].log = 1
		m.configurations[0].Voters = append(m.configurations[0].Voters, Member{RaftID: uint64(i + 1), Name: fmt.Sprint(i)})
	}
	for m.visitState(initial); len(m.queue) > 0 && m.violation == ""; {
		s := m.queue[len(m.queue)-1]
		m.queue = m.queue[:len(m.queue)-1]
		for i := range m.nodeCount {
			if i == 0 || s.nodes[i] != s.nodes[i-1] {
				m.stepNode(s, i)
			}
		}
	}
	return m.violation
}

func (m *model) stepNode(s modelState, i int) {
	m.restartNode(s, i)
	for j := range m.nodeCount {
		m.requestVote(s, i, j)
		m.replicateLog(s, i, j)
	}
	for group := range uint(1) << m.nodeCount {
		if group&(1<<i) != 0 && m.isMajority(bits.OnesCount(group)) {
			m.stepGroup(&s, i, group)
		}
	}
}

func (m *model) stepGroup(s *modelState, i int, group uint) {
	if s.nodes[i].isRestarted {
		m.runColdStartRound(*s, i, group)
	} else if s.campaignCount < m.maxCampaigns {
		m.startCampaign(*s, i, group)
	}
	if s.nodes[i].isLeader {
		m.replaceVoter(*s, i, group)
	}
}

func (m *model) isMajority(count int) bool { return count > m.nodeCount/2 }

func (m *model) hasMajority(s *modelState, matches func(*modelNode) bool) bool {
	count := 0
	for i := range m.nodeCount {
		if matches(&s.nodes[i]) {
			count++
		}
	}
	return m.isMajority(count)
}

// visitState checks s and queues it, unless a permutation of it was visited.
func (m *model) visitState(s modelState) {
	nodes := s.nodes[:m.nodeCount]
	var candidates, leaders uint8
	for _, node := range nodes {
		if !node.isLeader {
			candidates |= node.campaign
			continue
		}
		if node.getOwnTermEntries()&^s.committed != 0 {
			leaders |= node.campaign
		}
		if s.committed.getLastTerm() > node.term && m.hasMajority(&s, func(n *modelNode) bool { return !n.isRestarted && n.term <= node.term }) {
			m.violation = "a majority confirms a stale read version"
		}
	}
	if s.committed&s.omitted != 0 {
		m.violation = "a leader lacks a committed entry"
	}
	for i := range nodes {
		nodes[i].votes &= candidates
		nodes[i].acknowledgements &= leaders
		if nodes[i].log >= nodes[i].minCandidateLog {
			nodes[i].minCandidateLog = 0
		}
	}
	slices.SortFunc(nodes, func(a, b modelNode) int {
		return cmp.Or(cmp.Compare(a.packFields(), b.packFields()), cmp.Compare(a.log, b.log), cmp.Compare(a.minCandidateLog, b.minCandidateLog))
	})
	if _, isVisited := m.visited[s]; !isVisited {
		m.visited[s], m.queue = struct{}{}, append(m.queue, s)
	}
}

func supportsCandidate(voter, candidate *modelNode) bool {
	return !voter.isRestarted && voter.term <= candidate.term && candidate.log >= max(voter.log, voter.minCandidateLog)
}

func (m *model) startCampaign(s modelState, i int, preVoters uint) {
	candidate := &s.nodes[i]
	for j := range m.nodeCount {
		if preVoters&(1<<j) == 0 {
			continue
		}
		if !supportsCandidate(&s.nodes[j], candidate) {
			return
		}
		if m.removedRule != "pre-vote raises the term" {
			s.nodes[j].raiseTerm(candidate.term)
		}
	}
	candidate.raiseTerm(candidate.term + 1)
	candidate.campaign = 1 << s.campaignCount
	s.campaignCount++
	m.requestVote(s, i, i)
}

func (m *model) requestVote(s modelState, i, j int) {
	candidate, voter := &s.nodes[i], &s.nodes[j]
	if candidate.campaign == 0 || candidate.isLeader || !supportsCandidate(voter, candidate) {
		return
	}
	voter.raiseTerm(candidate.term)
	if voter.hasVoted {
		return
	}
	voter.hasVoted, voter.votes = true, voter.votes|candidate.campaign
	if m.hasMajority(&s, func(n *modelNode) bool { return n.votes&candidate.campaign != 0 }) {
		if s.electedTerms&(1<<candidate.term) != 0 {
			m.violation = "a term has two leaders"
		}
		entry := modelLog(1) << (4 * candidate.term)
		s.electedTerms |= 1 << candidate.term
		s.omitted |= (entry - 1) &^ candidate.log
		candidate.isLeader, candidate.log = true, candidate.log|entry
		candidate.acknowledgements |= candidate.campaign
	}
	m.visitState(s)
}

func followLeader(follower, leader *modelNode) bool {
	if !leader.isLeader || follower.term > leader.term {
		return false
	}
	follower.raiseTerm(leader.term)
	if follower != leader {
		follower.log, follower.campaign = leader.log, 0
	}
	return true
}

func (m *model) replicateLog(s modelState, i, j int) {
	leader, follower := &s.nodes[i], &s.nodes[j]
	if !followLeader(follower, leader) {
		return
	}
	if !follower.isRestarted { // otherwise it is a learner
		follower.acknowledgements |= leader.campaign
	}
	if m.hasMajority(&s, func(n *modelNode) bool { return n.acknowledgements&leader.campaign != 0 }) {
		s.committed |= leader.getOwnTermEntries()
	}
	m.visitState(s)
}

// replaceVoter has the voters in quorum commit the promotion of a restarted node's new id.
func (m *model) replaceVoter(s modelState, i int, quorum uint) {
	leader := &s.nodes[i]
	if m.removedRule != "a rejoin is committed" {
		leader.log |= 1 << (4*leader.term + s.restartCount)
	}
	for j := range m.nodeCount {
		if quorum&(1<<j) != 0 && (s.nodes[j].isRestarted || !followLeader(&s.nodes[j], leader)) {
			return
		}
	}
	s.committed |= leader.getOwnTermEntries()
	for j := range m.nodeCount {
		if next := s; next.nodes[j].isRestarted && followLeader(&next.nodes[j], leader) {
			next.nodes[j].isRestarted, next.nodes[j].fenceTerm = false, 0
			m.visitState(next)
		}
	}
}

// restartNode restarts node i with its disk intact, erased, or rolled back to
// any prefix of its log and any term that is consistent with the prefix.
func (m *model) restartNode(s modelState, i int) {
	if s.restartCount == m.maxRestarts {
		return
	}
	node := &s.nodes[i]
	s.restartCount++
	node.isRestarted, node.isLeader, node.campaign, node.fenceTerm, node.minCandidateLog = true, false, 0, 0, 0
	m.visitState(s)
	if s.hasLostData {
		return
	}
	s.hasLostData, node.hasVoted = true, false
	for lastTerm := node.term; node.log != 0; node.log &^= 1 << (bits.Len32(uint32(node.log)) - 1) {
		for node.term = node.log.getLastTerm(); node.term <= lastTerm; node.term++ {
			m.visitState(s)
		}
	}
	node.term = 0
	m.visitState(s)
}

func (m *model) runColdStartRound(s modelState, i int, reporters uint) {
	node := &s.nodes[i]
	if node.log == 0 {
		return
	}
	reports := make([]Report, 0, maxModelNodes)
	for j, voter := range m.configurations[0].Voters {
		if reporters&(1<<j) == 0 {
			continue
		}
		report := Report{Member: voter}
		if reporter := &s.nodes[j]; reporter.log != 0 {
			if j == i || m.removedRule != "reporters are fenced" {
				reporter.raiseTerm(node.fenceTerm)
			}
			report.Term, report.Configurations = uint64(reporter.term), m.configurations
			report.LastEntry = LogPosition{uint64(reporter.log.getLastTerm()), uint64(reporter.log)}
		}
		reports = append(reports, report)
	}
	plan := PlanColdStart(m.configurations[0].Voters[i].Name, reports)
	switch {
	case !plan.IsSafe && m.removedRule != "a majority is not enough":
		return
	case node.fenceTerm == 0:
		node.fenceTerm = uint8(plan.FenceTerm)
	default:
		node.isRestarted, node.fenceTerm, node.hasVoted = false, 0, m.removedRule != "no vote in the fence term"
		if m.removedRule != "minimum candidate log" {
			node.minCandidateLog = modelLog(plan.MinCandidateLog.Index)
		}
	}
	m.visitState(s)
}

func TestRestartRuleIsSafe(t *testing.T) {
	models := []model{{nodeCount: 3, maxCampaigns: 2, maxRestarts: 3}, {nodeCount: 5, maxCampaigns: 3, maxRestarts: 1}}
	if *isLongRun {
		models = []model{{nodeCount: 3, maxCampaigns: 3, maxRestarts: 3}, {nodeCount: 5, maxCampaigns: 3, maxRestarts: 2}, {nodeCount: 5, maxCampaigns: 2, maxRestarts: 3}}
	}
	for _, m := range models {
		t.Run(fmt.Sprintf("voters=%d,campaigns=%d,restarts=%d", m.nodeCount, m.maxCampaigns, m.maxRestarts), func(t *testing.T) {
			t.Parallel()
			if violation := m.findViolation(); violation != "" {
				t.Error(violation)
			}
			t.Logf("%d states", len(m.visited))
		})
	}
}

func TestEachPartOfTheRestartRuleIsNecessary(t *testing.T) {
	for rule, maxCampaigns := range map[string]uint8{
		"pre-vote raises the term": 3, "a rejoin is committed": 3, "reporters are fenced": 2,
		"a majority is not enough": 2, "no vote in the fence term": 2, "minimum candidate log": 2,
	} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			m := model{nodeCount: 5, maxCampaigns: maxCampaigns, maxRestarts: 1, removedRule: rule}
			if m.findViolation() == "" {
				t.Error("expected a violation")
			}
			t.Logf("%s, after %d states", m.violation, len(m.visited))
		})
	}
}
