package capture

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// This file serves the operator's commands.

const (
	// maxCoordinatorWait covers a change of the coordinator.
	maxCoordinatorWait      = 10 * time.Second
	coordinatorPollInterval = 100 * time.Millisecond
	// clusterHashLength is that of the start of a State.Source, which derives from Config.ClusterID.
	clusterHashLength = 8
)

// WaitForCoordinator returns once the coordinator's lease has been renewed. Until an
// API node runs, the State of a copied cluster is that of the original, lease included.
func WaitForCoordinator(ctx context.Context, store kv.Store) error {
	var leaseEnds []time.Duration
	for deadline := time.Now().Add(maxCoordinatorWait); time.Now().Before(deadline); wait.Sleep(ctx, coordinatorPollInterval) {
		err := kv.RunTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
			_, leaseEnd, err := jobs.Read[State](ctx, transaction, keys.BackupCoordinator())
			if err == nil {
				leaseEnds = slices.Compact(append(leaseEnds, leaseEnd))
			}
			return err
		})
		if err != nil || len(leaseEnds) > 1 {
			return err
		}
	}
	return errors.New("no API node with a backup location is running; start them with --backup-url")
}

// FindLostPoint returns the state at second in a chain that the cluster has forgotten, because the range of its
// State was discarded, or else nil. Such a chain is from the same certificates, but has another owner id.
// It returns nil too if several sources have second, since their histories differ.
func (s *Status) FindLostPoint(ctx context.Context, store kv.Store, location blob.Location, second archive.Second) (*archive.Point, error) {
	incarnations, err := store.ListIncarnations(ctx, s.version)
	incarnations = slices.DeleteFunc(incarnations, func(listed kv.Incarnation) bool { return !listed.RevertsRanges })
	if err != nil || len(incarnations) == 0 || len(s.Source) < clusterHashLength {
		return nil, err
	}
	chains, err := archive.FindChains(ctx, location)
	chains = slices.DeleteFunc(chains, func(chain archive.FoundChain) bool {
		return !strings.HasPrefix(chain.Source, s.Source[:clusterHashLength]) || s.IsOwnChain(chain.Chain) || chain.StartsAfter(kv.GetIncarnationNumber(incarnations))
	})
	var windows []archive.Window
	for _, chain := range chains {
		if chain.FirstTime != 0 && max(chain.FirstTime, chain.Horizon) <= second && second <= chain.LatestTime {
			windows = append(windows, archive.Window{Chain: chain.Chain, EarliestTime: second, LatestTime: second})
		}
	}
	windows = archive.ExcludeAmbiguousTimes(windows, archive.GetChains(chains))
	if err != nil || len(windows) == 0 || slices.ContainsFunc(windows, func(window archive.Window) bool { return window.Chain.Source != windows[0].Chain.Source }) {
		return nil, err
	}
	return &archive.Point{Chain: windows[len(windows)-1].Chain, Time: second}, nil
}
