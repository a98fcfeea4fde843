package membership

import (
	"cmp"
	"slices"
)

// LogPosition identifies the last entry of a log. It is zero for an empty disk.
type LogPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare orders logs as a Raft election does.
func (p LogPosition) Compare(other LogPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Report is a node's account of its Raft state.
type Report struct {
	Member
	Term         uint64      `json:"term"`
	LastEntry    LogPosition `json:"last_entry"`
	AppliedIndex uint64      `json:"applied_index"`
	// Configurations holds the applied configuration, then those later in the
	// log. It is empty if the node has no state.
	Configurations []Configuration `json:"configurations"`
	// DirectoryID identifies the node's data directory. RegisteredDirectoryIDs holds, by
	// name, the directories on which the voters have last joined in the applied state.
	DirectoryID            uint64            `json:"directory_id"`
	RegisteredDirectoryIDs map[string]uint64 `json:"registered_directory_ids,omitempty"`

	// A bootstrap or a forced recovery starts a larger group with one voter, so a
	// prefix of the log makes that node a majority. Only such a node sets these fields.

	// IsSuperseded means that another node has led since, so the group has more voters.
	IsSuperseded bool `json:"is_superseded,omitempty"`
	// BootstrapVoters must all report, since any of them may have a later log. After a forced recovery they are the former voters.
	BootstrapVoters Set `json:"bootstrap_voters,omitempty"`
}

// IsSoleVoter reports whether the node is the only voter of the last configuration in its log.
func (r *Report) IsSoleVoter() bool {
	if len(r.Configurations) == 0 {
		return false
	}
	voters := r.Configurations[len(r.Configurations)-1].Voters
	return len(voters) == 1 && voters[0].Name == r.Name
}

// isFromReplacedDirectory reports whether the node has joined on another directory since it
// last used this one, as after a run on an unmounted volume. registeredID is that of the newest log.
func (r *Report) isFromReplacedDirectory(registeredID uint64) bool {
	return registeredID != 0 && registeredID != r.DirectoryID && registeredID != r.RegisteredDirectoryIDs[r.Name]
}

// ColdStart is the state in which a restarted node may vote from its disk.
//
// It takes two rounds of reports, both requested after the restart. The first
// gives FenceTerm. Each node raises its term to FenceTerm, durably, before its
// second report, so that no earlier leader can still commit an entry with an
// acknowledgement that this node has lost. The second round gives the rest.
type ColdStart struct {
	// RaftID is the id of the node in the most advanced log, or 0 if it is no voter.
	RaftID uint64
	// Address is that voter's address in the same log.
	Address string
	// FenceTerm is at least every term in which the node may have voted. It
	// votes only in later terms.
	FenceTerm uint64
	// MinCandidateLog is the least advanced log that the node may vote for, its own included.
	MinCandidateLog LogPosition
	// IsSafe means that every majority includes a reporter with an intact
	// disk, provided that at most one disk was rolled back or erased.
	IsSafe bool
	// HasLiveQuorum means that the running voters can elect a leader without a cold start.
	HasLiveQuorum bool
	// MissingBootstrapVoters names the BootstrapVoters of the most advanced log that have not reported.
	MissingBootstrapVoters []string
	// MissingVoters names the voters of the most advanced log that have not reported.
	MissingVoters []string
}

// PlanColdStart evaluates one round of reports for the node with name. Its own
// report must be among them.
func PlanColdStart(name string, reports []Report) ColdStart {
	var plan ColdStart
	var newest Report
	for _, report := range reports {
		plan.FenceTerm = max(plan.FenceTerm, report.Term+1)
		if cmp.Or(report.LastEntry.Compare(newest.LastEntry), cmp.Compare(report.AppliedIndex, newest.AppliedIndex)) > 0 {
			newest = report
		}
	}
	if len(newest.Configurations) == 0 {
		return plan
	}
	applied := newest.Configurations[0]
	if voters := slices.Concat(applied.Voters, applied.Outgoing); voters.FindName(name) >= 0 {
		voter := voters[voters.FindName(name)]
		plan.RaftID, plan.Address = voter.RaftID, voter.Address
	}
	plan.HasLiveQuorum = applied.HasQuorum(func(voter Member) bool {
		return slices.ContainsFunc(reports, func(report Report) bool { return report.RaftID == voter.RaftID })
	})
	plan.MissingBootstrapVoters = listMissingNames(newest.BootstrapVoters, reports)
	plan.MissingVoters = listMissingNames(slices.Concat(applied.Voters, applied.Outgoing), reports)
	plan.IsSafe = !newest.IsSuperseded && len(plan.MissingBootstrapVoters) == 0
	for _, configuration := range newest.Configurations {
		for _, voters := range configuration.GetVoterSets() {
			plan.addVoterSet(voters, reports, newest.RegisteredDirectoryIDs)
		}
	}
	return plan
}

func listMissingNames(voters Set, reports []Report) (names []string) {
	for _, voter := range voters {
		if !slices.Contains(names, voter.Name) && !slices.ContainsFunc(reports, func(report Report) bool { return report.Name == voter.Name }) {
			names = append(names, voter.Name)
		}
	}
	return names
}

func (c *ColdStart) addVoterSet(voters Set, reports []Report, directoryIDs map[string]uint64) {
	missingCount, rolledBackCount := len(voters), 1
	for _, report := range reports {
		if voters.FindName(report.Name) < 0 {
			continue
		}
		if len(report.Configurations) == 0 || report.isFromReplacedDirectory(directoryIDs[report.Name]) {
			rolledBackCount = 0 // the faulty disk is identified, and counted as missing
		} else {
			missingCount--
		}
		if report.LastEntry.Compare(c.MinCandidateLog) > 0 {
			c.MinCandidateLog = report.LastEntry
		}
	}
	if missingCount > 0 && missingCount+rolledBackCount > len(voters)/2 {
		c.IsSafe = false
	}
}
