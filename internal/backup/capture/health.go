package capture

import (
	"context"
	"fmt"
	"time"

	"github.com/beacon-ledger/lamina/internal/health"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// staleLag is well above the delay that the failure of any node causes.
const staleLag = 30 * time.Second

// CheckHealth describes the backup of the built-in store for operators. It reads only the store.
func CheckHealth(ctx context.Context, store kv.Store) (findings health.Findings, err error) {
	status, err := GetStatus(ctx, store)
	if err != nil {
		return findings, err
	}
	if problem := status.findProblem(); problem.Message != "" {
		findings.Problems = append(findings.Problems, problem)
	}
	if len(status.Chains) == 0 {
		return findings, nil
	}
	newest := status.Chains[len(status.Chains)-1]
	findings.Facts = []health.Fact{{Name: "Backup", Value: fmt.Sprintf("%s restores %v to %v", status.Location, status.GetEarliestTime(newest), newest.LatestTime)}}
	if len(status.Chains) > 1 {
		findings.Facts = append(findings.Facts, health.Fact{Name: "Last backup gap", Value: fmt.Sprintf("%v to %v", status.Chains[len(status.Chains)-2].LatestTime, newest.FirstTime)})
	}
	return findings, nil
}

// findProblem returns the zero Problem if the backup is current.
func (s *Status) findProblem() health.Problem {
	const checkLocation = "Check that every API node can write to --backup-url, and see their logs."
	switch {
	case !s.IsCoordinated:
		return health.Problem{Message: "there is no continuous backup", Action: "Start every API node with --backup-url.", IsWarning: true}
	case !s.IsRunning():
		return health.Problem{Message: "there is no continuous backup", Action: "Enable point-in-time recovery on a table, or give --backup-url.", IsWarning: true}
	case s.Failure != "" && s.GetLag() > staleLag:
		return health.Problem{Message: fmt.Sprintf("the backup has failed for %v: %s", s.GetLag().Round(time.Second), s.Failure), Action: checkLocation}
	case s.Chain == nil || (s.Chain.FirstTime == 0 && s.GapCause == ""):
		return health.Problem{Message: "the first snapshot of the backup is not complete", Action: "Wait for it; nothing newer can be restored until then.", IsWarning: true}
	case s.Chain.FirstTime == 0:
		return health.Problem{
			Message: fmt.Sprintf("the backup has a gap since %v: %s", s.UnprotectedSince, s.GapCause),
			Action:  "Wait for the new snapshot, which closes the gap.",
		}
	case s.GetLag() > staleLag:
		return health.Problem{Message: fmt.Sprintf("the backup is %v behind", s.GetLag().Round(time.Second)), Action: checkLocation}
	case s.PeerFailure != "":
		return health.Problem{Message: s.PeerFailure, Action: checkLocation, IsWarning: true}
	default:
		return health.Problem{}
	}
}
