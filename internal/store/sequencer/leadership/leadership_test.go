package leadership

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const stepInterval = 250 * time.Millisecond

// group runs one Policy for each voter. A voter's Raft id is its index, and every transfer succeeds.
type group struct {
	voters      []Voter
	policies    []Policy
	leaderIndex int
	now         time.Time
	reasons     []Reason
}

func newGroup(voters ...Voter) *group {
	for index := range voters {
		voters[index].RaftID = uint64(index)
	}
	return &group{voters: voters, policies: make([]Policy, len(voters)), now: time.Unix(1e9, 0)}
}

func newVoter(reachedNodeCount, regionIndex, delayMilliseconds int) Voter {
	delay := time.Duration(delayMilliseconds) * time.Millisecond
	facts := Facts{ReachedNodeCount: reachedNodeCount, SchedulingDelay: delay}
	return Voter{Facts: facts, RegionIndex: regionIndex, IsReady: true}
}

func (g *group) runFor(duration time.Duration) {
	for range duration / stepInterval {
		g.now = g.now.Add(stepInterval)
		for index := range g.voters {
			voter := &g.voters[index]
			voter.Facts = g.policies[index].BuildFacts(voter.ReachedNodeCount, voter.SchedulingDelay, g.now)
		}
		policy, followers := &g.policies[g.leaderIndex], slices.Delete(slices.Clone(g.voters), g.leaderIndex, g.leaderIndex+1)
		successor, reason := policy.PlanTransfer(uint64(len(g.reasons)), g.voters[g.leaderIndex], followers, g.now)
		if reason != "" {
			policy.RecordTransfer(reason, g.now)
			g.leaderIndex, g.reasons = int(successor.RaftID), append(g.reasons, reason)
		}
	}
}

func (g *group) expectTransfers(t *testing.T, leaderIndex int, reasons ...Reason) {
	t.Helper()
	if g.leaderIndex != leaderIndex || !slices.Equal(g.reasons, reasons) {
		t.Fatalf("voter %d leads after the transfers %q, expected voter %d after %q",
			g.leaderIndex, g.reasons, leaderIndex, reasons)
	}
}

func TestRankOrder(t *testing.T) {
	laggingVoter := newVoter(9, 0, 0)
	laggingVoter.IsReady = false
	for name, test := range map[string]struct {
		leader, follower Voter
		expectedReason   Reason
	}{
		"equal voters":                    {newVoter(9, 0, 0), newVoter(9, 0, 0), ""},
		"more nodes in a later region":    {newVoter(8, 0, 0), newVoter(9, 1, 30), ReasonReach},
		"a faster machine":                {newVoter(9, 0, 5), newVoter(9, 0, 1), ReasonSlowMachine},
		"a slightly faster machine":       {newVoter(9, 0, 1), newVoter(9, 0, 0), ""},
		"two slow machines":               {newVoter(9, 0, 50), newVoter(9, 0, 20), ""},
		"a faster machine with few nodes": {newVoter(9, 0, 50), newVoter(8, 0, 0), ""},
		"an earlier region":               {newVoter(9, 1, 0), newVoter(9, 0, 5), ReasonRegion},
		"faster in a later region":        {newVoter(9, 0, 5), newVoter(9, 1, 0), ""},
		"far faster in a later region":    {newVoter(9, 0, 30), newVoter(9, 1, 0), ReasonSlowMachine},
		"a better voter that is behind":   {newVoter(8, 1, 30), laggingVoter, ""},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(test.leader, test.follower)
			if test.expectedReason == ReasonSlowMachine && test.leader.SchedulingDelay > stallMargin {
				g.runFor(stallHoldDuration)
			} else {
				g.runFor(HoldDuration)
			}
			g.expectTransfers(t, 0)
			g.runFor(slowHoldDuration)
			if test.expectedReason == "" {
				g.expectTransfers(t, 0)
			} else {
				g.expectTransfers(t, 1, test.expectedReason)
			}
		})
	}
}

func TestConstantFactsCauseAtMostOneTransfer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var voters []Voter
		for range 5 {
			voters = append(voters, newVoter(9-random.IntN(4)/3, random.IntN(3), 1<<random.IntN(8)/2))
		}
		g := newGroup(voters...)
		g.runFor(3 * MinTransferInterval)
		if len(g.reasons) > 1 {
			t.Fatalf("the voters %+v made the transfers %q, expected at most one", voters, g.reasons)
		}
	}
}

func TestDelayThatFollowsTheRoleCausesOneTransferInEachInterval(t *testing.T) {
	const intervalCount = 10
	g := newGroup(slices.Repeat([]Voter{newVoter(9, 0, 0)}, 5)...)
	for range intervalCount * MinTransferInterval / time.Second {
		for index := range g.voters {
			g.voters[index].SchedulingDelay = 0
		}
		g.voters[g.leaderIndex].SchedulingDelay = 30 * time.Millisecond
		g.runFor(time.Second)
	}
	if len(g.reasons) != intervalCount {
		t.Errorf("%d transfers, expected %d", len(g.reasons), intervalCount)
	}
}

func TestOnlyADelayThatOutlastsItsHoldDurationMovesTheLeader(t *testing.T) {
	for delay, holdDuration := range map[time.Duration]time.Duration{
		30 * time.Millisecond: stallHoldDuration, 10 * time.Millisecond: slowHoldDuration,
	} {
		g := newGroup(newVoter(9, 0, 0), newVoter(9, 0, 0))
		for range 20 {
			g.voters[0].SchedulingDelay = 0
			g.runFor(time.Second)
			g.voters[0].SchedulingDelay = delay
			g.runFor(holdDuration)
		}
		g.expectTransfers(t, 0)
		g.runFor(stepInterval)
		g.expectTransfers(t, 1, ReasonSlowMachine)
	}
}

func TestReturnToTheFirstRegionDoesNotWaitForTheInterval(t *testing.T) {
	g := newGroup(newVoter(8, 0, 0), newVoter(9, 1, 0))
	g.runFor(retryInterval)
	g.voters[0].ReachedNodeCount = 9
	g.runFor(HoldDuration + time.Second)
	g.expectTransfers(t, 0, ReasonReach, ReasonRegion)
}

func TestReturnsToARegionThatKeepsFailingBackOff(t *testing.T) {
	g := newGroup(newVoter(9, 0, 0), newVoter(9, 1, 0), newVoter(9, 1, 0))
	expectReturnAfter := func(electedIndex int, holdDuration time.Duration) {
		t.Helper()
		g.runFor(retryInterval)
		g.leaderIndex, g.reasons = electedIndex, append(g.reasons, "election")
		g.runFor(holdDuration)
		hasWaited := g.leaderIndex == electedIndex
		g.runFor(stepInterval)
		if !hasWaited || g.leaderIndex != 0 {
			t.Fatalf("voter %d leads after %q, expected a return to voter 0 after %v", g.leaderIndex, g.reasons, holdDuration)
		}
	}
	for index, seconds := range []time.Duration{3, 3, 12, 48, 192, 192} {
		expectReturnAfter(1+index%2, seconds*time.Second)
	}
	g.runFor(returnRetention)
	expectReturnAfter(1, HoldDuration)
}

func TestVoterThatRefusedConnectionsDoesNotRegainTheRoleAtOnce(t *testing.T) {
	g := newGroup(newVoter(9, 1, 0), newVoter(9, 0, 0))
	g.policies[1].RecordRefusal(g.now)
	g.runFor(refusalRetention)
	g.expectTransfers(t, 0)
	g.runFor(HoldDuration + time.Second)
	g.expectTransfers(t, 1, ReasonRegion)
}

func TestLeaderThatMustLeaveChoosesTheBestCurrentVoter(t *testing.T) {
	g := newGroup(newVoter(9, 0, 0), newVoter(9, 2, 0), newVoter(9, 1, 0), newVoter(9, 1, 0))
	g.voters[0].IsReady, g.voters[3].MatchIndex = false, 1
	if successor := ChooseSuccessor(g.voters); successor.RaftID != 3 {
		t.Errorf("the successor is voter %d, expected voter 3", successor.RaftID)
	}
}
