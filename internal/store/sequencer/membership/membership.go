// Package membership holds the pure decisions about the sequencer's Raft group:
// which configuration change comes next (PlanChange), and when a restarted node
// may vote from its disk (PlanColdStart).
//
// A node is identified by its name. It draws a new Raft id at each start, so
// that a vote or an acknowledgement that its disk has lost binds only an id
// that no longer runs.
package membership

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Member is one Raft id of a node.
type Member struct {
	RaftID  uint64 `json:"raft_id"`
	Name    string `json:"name"`
	Zone    string `json:"zone"`
	Address string `json:"address"`
	// IsPreferred means that the node has the sequencer role.
	IsPreferred bool `json:"preferred"`
}

// Set is an immutable list of members with distinct names.
type Set []Member

// FindID returns the index of the member with raftID, or -1.
func (s Set) FindID(raftID uint64) int {
	return slices.IndexFunc(s, func(member Member) bool { return member.RaftID == raftID })
}

// FindName returns the index of the member with name, or -1.
func (s Set) FindName(name string) int {
	return slices.IndexFunc(s, func(member Member) bool { return member.Name == name })
}

// CountMembers returns the count of members that satisfy matches.
func (s Set) CountMembers(matches func(Member) bool) int {
	count := 0
	for _, member := range s {
		if matches(member) {
			count++
		}
	}
	return count
}

func (s Set) getIDs() []uint64 {
	var ids []uint64
	for _, member := range s {
		ids = append(ids, member.RaftID)
	}
	return ids
}

// Configuration is the membership of the Raft group.
type Configuration struct {
	Voters Set `json:"voters"`
	// Outgoing holds the previous voters during a joint configuration.
	Outgoing Set `json:"outgoing,omitempty"`
	// Learners has at most one member.
	Learners Set `json:"learners,omitempty"`
}

// GetVoterSets returns the sets in each of which a decision needs a majority.
func (c Configuration) GetVoterSets() []Set {
	if len(c.Outgoing) > 0 {
		return []Set{c.Voters, c.Outgoing}
	}
	return []Set{c.Voters}
}

// GetMembers returns voters and learners. A member may appear twice.
func (c Configuration) GetMembers() []Member {
	return slices.Concat(c.Voters, c.Outgoing, c.Learners)
}

// IsVoter reports whether raftID is in a voter set.
func (c Configuration) IsVoter(raftID uint64) bool {
	return c.Voters.FindID(raftID) >= 0 || c.Outgoing.FindID(raftID) >= 0
}

// IsMember reports whether raftID is a voter or a learner.
func (c Configuration) IsMember(raftID uint64) bool {
	return c.IsVoter(raftID) || c.Learners.FindID(raftID) >= 0
}

// HasQuorum reports whether a majority of each voter set satisfies matches.
func (c Configuration) HasQuorum(matches func(Member) bool) bool {
	return !slices.ContainsFunc(c.GetVoterSets(), func(voters Set) bool { return voters.CountMembers(matches) <= len(voters)/2 })
}

// BuildConfState returns c in the Raft library's form.
func (c Configuration) BuildConfState() *raftpb.ConfState {
	return &raftpb.ConfState{Voters: c.Voters.getIDs(), VotersOutgoing: c.Outgoing.getIDs(), Learners: c.Learners.getIDs(), AutoLeave: new(false)}
}

// BuildConfChange returns the Raft change from c to next, a result of PlanChange.
// The library replaces a voter only through a joint configuration: if next is not
// joint, the caller leaves it as part of applying the change.
func (c Configuration) BuildConfChange(next Configuration) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	if len(c.Outgoing) > 0 {
		return change // an empty change leaves the joint configuration
	}
	if !slices.Equal(c.Voters, next.Voters) {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	addDifference := func(changeType raftpb.ConfChangeType, members, excluded Set) {
		for _, member := range members {
			if excluded.FindID(member.RaftID) < 0 {
				change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(member.RaftID)})
			}
		}
	}
	addDifference(raftpb.ConfChangeAddNode, next.Voters, c.Voters)
	addDifference(raftpb.ConfChangeAddLearnerNode, next.Learners, c.Learners)
	addDifference(raftpb.ConfChangeRemoveNode, c.GetMembers(), slices.Concat(next.Voters, next.Learners))
	return change
}
