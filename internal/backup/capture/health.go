package capture

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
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
	if problem, err := status.findStalledSnapshot(ctx, store); err != nil {
		return findings, err
	} else if problem.Message != "" {
		findings.Problems = append(findings.Problems, problem)
	}
	if problem := status.summarizePastLosses(); problem.Message != "" {
		findings.Problems = append(findings.Problems, problem)
	}
	if status.TableBackupDamage != "" {
		findings.Problems = append(findings.Problems, health.Problem{Message: status.TableBackupDamage, Action: "Copy the files back, or delete the backups.", IsWarning: true})
	}
	windows := status.ListWindows()
	if len(windows) == 0 {
		return findings, nil
	}
	newest := windows[len(windows)-1]
	state := "restores"
	if status.Failure != "" {
		state = "is failing, and may have lost its files. It held"
	}
	summary := fmt.Sprintf("%s %s %v (source %s)", status.Location, state, newest, newest.Chain.Source)
	findings.Facts = []health.Fact{{Name: "Backup", Value: summary}}
	if status.isRunningChain(newest.Chain.ID) {
		snapshot := health.Fact{Name: "Last backup snapshot", Value: status.SnapshotTime.String()}
		if status.Copying != nil {
			snapshot.Value += "; another is in progress"
		}
		findings.Facts = append(findings.Facts, snapshot)
	}
	if len(windows) > 1 {
		findings.Facts = append(findings.Facts, health.Fact{Name: "Last backup gap", Value: fmt.Sprintf("%v to %v", windows[len(windows)-2].LatestTime, newest.EarliestTime)})
	}
	return findings, nil
}

// findStalledSnapshot returns a warning if no node has confirmed the next page of some part for staleLag.
func (s *Status) findStalledSnapshot(ctx context.Context, store kv.Store) (problem health.Problem, err error) {
	if s.Copying == nil {
		return problem, nil
	}
	var parts []snapshotPart
	err = kv.RunTransaction(ctx, store, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
		parts, err = jobs.List[snapshotPart](ctx, transaction, keys.SnapshotJobPrefix())
		return err
	})
	for _, part := range parts {
		if part.Failure != "" && convertVersions(s.version-part.FailingSince) > staleLag {
			return health.Problem{
				Message:   "the backup's snapshot has made no progress: " + part.Failure,
				Action:    "Check that the API nodes reach the storage nodes, and run `lamina verify --replicas-only`. Nothing expires until the snapshot is complete.",
				IsWarning: true,
			}, nil
		}
	}
	return problem, err
}

// summarizePastLosses returns a warning that lasts until the files return or their times expire.
func (s *Status) summarizePastLosses() health.Problem {
	var descriptions []string
	for _, chain := range s.Chains {
		for i, loss := range s.Losses {
			if loss.ChainID == chain.ID && &s.Losses[i] != s.findOpenLoss() {
				descriptions = append(descriptions, loss.Describe(chain))
			}
		}
	}
	if len(descriptions) == 0 {
		return health.Problem{}
	}
	message := "the backup has lost " + descriptions[len(descriptions)-1]
	if len(descriptions) > 1 {
		message += fmt.Sprintf(" (earlier lost intervals: %d)", len(descriptions)-1)
	}
	return health.Problem{Message: message, Action: "Copy the files back if you have them; `lamina backup list` shows what remains restorable.", IsWarning: true}
}

// findProblem returns the zero Problem if the backup is current.
func (s *Status) findProblem() health.Problem {
	const checkLocation = "Check that every API node can write to --backup-url, and see their logs."
	const awaitRepair = "Wait for the new snapshot, which has been started, and find out what changed the files."
	switch loss := s.findOpenLoss(); {
	case !s.IsCoordinated:
		return health.Problem{Message: "there is no continuous backup", Action: "Start every API node with --backup-url.", IsWarning: true}
	case !s.IsRunning():
		return health.Problem{Message: "there is no continuous backup", Action: "Enable point-in-time recovery on a table, or give --backup-url.", IsWarning: true}
	case s.Failure != "" && s.GetLag() > staleLag, strings.HasPrefix(s.Failure, errChainMissing.Error()):
		return health.Problem{Message: fmt.Sprintf("the backup has failed for %v: %s", s.GetLag().Round(time.Second), s.Failure), Action: checkLocation}
	case s.Chain == nil || (s.Chain.FirstTime == 0 && s.GapCause == ""):
		return health.Problem{Message: "the first snapshot of the backup is not complete", Action: "Wait for it; nothing newer can be restored until then.", IsWarning: true}
	case s.Chain.FirstTime == 0:
		return health.Problem{
			Message: fmt.Sprintf("the backup has a gap since %v: %s", s.UnprotectedSince, s.GapCause),
			Action:  "Wait for the new snapshot, which closes the gap.",
		}
	case loss != nil:
		return health.Problem{Message: fmt.Sprintf("the backup cannot restore the times since %v: %s", loss.EarliestTime, loss.Cause), Action: awaitRepair}
	case s.ClockOffset > kv.MaxClockOffset:
		return health.Problem{
			Message: fmt.Sprintf("no restore can name the present seconds, because the cluster time is %v ahead of the store nodes' clocks", s.ClockOffset.Round(time.Second)),
			Action:  "Correct those clocks if they are wrong, or else run `lamina clock reset`. The latest state remains restorable.",
		}
	case s.NewestDamage != "":
		return health.Problem{Message: s.NewestDamage, Action: awaitRepair}
	case s.GetLag() > staleLag:
		return health.Problem{Message: fmt.Sprintf("the backup is %v behind", s.GetLag().Round(time.Second)), Action: checkLocation}
	case s.PeerFailure != "":
		return health.Problem{Message: s.PeerFailure, Action: checkLocation, IsWarning: true}
	default:
		return health.Problem{}
	}
}
