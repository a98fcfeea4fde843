package capture

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// State is the coordinator's stored progress.
type State struct {
	// Source is the owner id: a hash of Config.ClusterID and a random id. After errChainDiverged or a reset of the time, "-" and another random id follow.
	Source   string
	Location string `json:",omitempty"`
	// Chain is nil while nothing requires a backup.
	Chain *archive.Chain `json:",omitempty"`
	// Cursor is the last record of the log that is saved. No backed-up key changed from Chain.Version to it.
	Cursor kv.Version `json:",omitempty"`
	// CursorTime is the time of that record.
	CursorTime time.Time `json:",omitzero"`

	// Horizon is the earliest time that has not expired.
	Horizon   archive.Second `json:",omitempty"`
	Retention time.Duration  `json:",omitempty"`
	// HorizonTime is the wall time from which Horizon was last computed.
	HorizonTime archive.Second `json:",omitempty"`

	// Copying is the snapshot in progress, if any.
	Copying *copyProgress `json:",omitempty"`
	// The time and size of the newest snapshot, and the size of the log since.
	SnapshotTime  archive.Second `json:",omitempty"`
	SnapshotBytes int64          `json:",omitempty"`
	LogBytes      int64          `json:",omitempty"`
	// OutvotedSpanCounts is the last result of kv.ChangeFeed.CountOutvotedSpans. Each new count requests a snapshot.
	OutvotedSpanCounts map[string]int64 `json:",omitempty"`

	// UnprotectedSince starts the period that Chain will not restore: the gap, or the wait for the first snapshot.
	UnprotectedSince archive.Second `json:",omitempty"`
	// GapCause says why the previous chain ended, unless that was intended.
	GapCause string `json:",omitempty"`
	// Failure is the error of the last round, if it failed.
	Failure string `json:",omitempty"`
	// The rounds from the version MissingSince to MissingUntil have not found Chain in the location. MissingSince is 0 after a success.
	MissingSince, MissingUntil kv.Version `json:",omitempty"`
	// PeerFailure names a live node that keeps failing its tasks.
	PeerFailure string `json:",omitempty"`
}

// getMissingSince returns MissingSince for a round at version. A long time without any round, as in a restart, starts it anew.
func (s *State) getMissingSince(version kv.Version) kv.Version {
	if s.MissingSince == 0 || convertVersions(version-s.MissingUntil) > missingChainDelay/3 {
		return version
	}
	return s.MissingSince
}

// updateHorizon lowers the horizon only after a reset of the time. The files are then still there; see hasExpired.
func (s *State) updateHorizon(at kv.ReadVersion, policy Policy) {
	now, horizon := at.WallTime, archive.GetSecond(at.GetConfirmedTime().Add(-policy.Retention))
	if policy.PinnedTime != 0 {
		horizon = min(horizon, policy.PinnedTime)
	}
	if horizon > s.Horizon || archive.GetSecond(now) < s.HorizonTime {
		s.Horizon = horizon
	}
	s.Retention, s.HorizonTime = policy.Retention, archive.GetSecond(now)
}

type copyProgress struct {
	Begin    kv.Version
	IsUrgent bool `json:",omitempty"`
	// End is 0 until every part is copied, and then follows the versions of all pages.
	End kv.Version `json:",omitempty"`
}

func generateID() string { return fmt.Sprintf("%08x", rand.Uint32()) }

// abandonmentDelay without a coordinator means that no API node has a backup location any more.
const abandonmentDelay = time.Minute

// Status is the backup as one transaction sees it.
type Status struct {
	State
	// IsCoordinated means that some node runs the coordinator, or did until recently.
	IsCoordinated bool
	// Chains holds the unexpired chains that have a snapshot, oldest first.
	Chains []archive.Chain
	Findings
	// Losses holds the unexpired times that those chains cannot restore, oldest first.
	Losses []archive.Loss
	Now    time.Time
	// ClockOffset is how far Now is ahead of the store's clock.
	ClockOffset time.Duration

	version      kv.Version
	closedChains []*archive.Chain
}

// ReadStatus adds the status to transaction's read set, so a commit that pins a time
// fails if that time has expired meanwhile.
func ReadStatus(ctx context.Context, transaction *kv.Transaction) (*Status, error) {
	state, leaseEnd, err := jobs.Read[State](ctx, transaction, keys.BackupCoordinator())
	status := &Status{Now: transaction.At.WallTime, ClockOffset: transaction.At.Lead.OverClock, version: transaction.At.Version}
	if state == nil {
		return status, err
	}
	status.State, status.IsCoordinated = *state, transaction.At.StoreTime < leaseEnd+abandonmentDelay
	if state.Chain != nil { // The next rounds store this.
		state.Chain.ExcludeClockOffset(status.Now, status.ClockOffset, convertVersions(status.version-state.Cursor))
	}
	chains, chainError := readClosedChains(ctx, transaction)
	resetTime, resetError := state.findUnsavedReset(ctx, transaction.Store, transaction.At)
	for _, chain := range append(chains, state.Chain) {
		if chain != nil && resetTime != 0 {
			chain.ExcludeAfter(resetTime) // The next chain's start stores this.
		}
		if chain != nil && chain.FirstTime != 0 && chain.LatestTime >= state.Horizon {
			status.Chains = append(status.Chains, *chain)
		}
	}
	losses, lossError := metadata.ReadValues[archive.Loss](ctx, transaction, kv.RangeRead{Range: kv.PrefixRange(keys.BackupLossPrefix())})
	for _, loss := range losses {
		if loss.LatestTime >= state.Horizon && status.HasChain(loss.ChainID) {
			loss.EarliestTime = max(loss.EarliestTime, state.Horizon)
			status.Losses = append(status.Losses, *loss)
		}
	}
	status.closedChains = chains
	status.Findings, err = readFindings(ctx, transaction)
	return status, errors.Join(chainError, resetError, lossError, err)
}

func readClosedChains(ctx context.Context, transaction *kv.Transaction) ([]*archive.Chain, error) {
	return metadata.ReadValues[archive.Chain](ctx, transaction, kv.RangeRead{Range: kv.PrefixRange(keys.ClosedBackupChain(""))})
}

// GetStatus is ReadStatus in its own transaction.
func GetStatus(ctx context.Context, store kv.Store) (status *Status, err error) {
	err = kv.RunTransaction(ctx, store, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
		status, err = ReadStatus(ctx, transaction)
		return err
	})
	return status, err
}

// HasChain reports whether chainID is one of this cluster's restorable chains.
func (s *Status) HasChain(chainID string) bool {
	return slices.ContainsFunc(s.Chains, func(chain archive.Chain) bool { return chain.ID == chainID })
}

// IsOwnChain reports whether this cluster wrote chain, which may have expired since.
func (s *Status) IsOwnChain(chain archive.Chain) bool {
	return archive.GetOwnerID(chain.Source) == archive.GetOwnerID(s.Source)
}

// IsRunning reports whether the backup is growing, or trying to.
func (s *Status) IsRunning() bool { return s.IsCoordinated && (s.Chain != nil || s.Failure != "") }

func (s *Status) isRunningChain(chainID string) bool { return s.Chain != nil && s.Chain.ID == chainID }

// GetSavedVersion returns a version up to which the log of chain, one of s.Chains, has every commit.
// isFinal means that it will not rise.
func (s *Status) GetSavedVersion(chain archive.Chain) (version kv.Version, isFinal bool) {
	if s.isRunningChain(chain.ID) {
		return s.Cursor, false
	}
	return max(chain.Version, chain.CloseVersion), true
}

// HasSaved reports whether the state at the LatestTime of window has every commit up to version.
func (s *Status) HasSaved(window archive.Window, version kv.Version) bool {
	savedVersion, _ := s.GetSavedVersion(window.Chain)
	return window.LatestTime == window.Chain.LatestTime && savedVersion >= version
}

// FindLatestPoint returns the state at the end of windows, a part of ListSavedWindows, if it has every commit up to version, or else nil.
func (s *Status) FindLatestPoint(windows []archive.Window, version kv.Version) *archive.Point {
	if len(windows) == 0 || !s.HasSaved(windows[len(windows)-1], version) {
		return nil
	}
	return &archive.Point{Chain: windows[len(windows)-1].Chain, Time: windows[len(windows)-1].LatestTime}
}

// IsLatest reports whether point is where the running chain ends at present.
func (s *Status) IsLatest(point archive.Point) bool {
	return s.isRunningChain(point.Chain.ID) && point.Time == s.Chain.LatestTime
}

// IsInGap reports whether the present will never be restorable, because of an outage or a lost file.
func (s *Status) IsInGap() bool {
	return s.findOpenLoss() != nil || (s.Chain != nil && s.Chain.FirstTime == 0 && s.GapCause != "")
}

// ListWindows returns the times that a restore may name, oldest first.
func (s *Status) ListWindows() []archive.Window { return s.ExcludeAmbiguousTimes(s.ListSavedWindows()) }

// ListSavedWindows is ListWindows with the ambiguous times, for a caller that selects a state by its version.
func (s *Status) ListSavedWindows() (windows []archive.Window) {
	for _, chain := range s.Chains {
		earliestTime := max(chain.FirstTime, s.Horizon)
		for _, loss := range s.Losses {
			if loss.ChainID == chain.ID {
				windows = append(windows, archive.Window{Chain: chain, EarliestTime: earliestTime, LatestTime: loss.EarliestTime - 1})
				earliestTime = loss.LatestTime + 1
			}
		}
		windows = append(windows, archive.Window{Chain: chain, EarliestTime: earliestTime, LatestTime: chain.LatestTime})
	}
	return slices.DeleteFunc(windows, func(window archive.Window) bool { return window.EarliestTime > window.LatestTime })
}

// findOpenLoss returns the loss that includes the present, or nil.
func (s *Status) findOpenLoss() *archive.Loss {
	for i, loss := range s.Losses {
		if loss.LatestTime == archive.OpenEnd && s.isRunningChain(loss.ChainID) {
			return &s.Losses[i]
		}
	}
	return nil
}

// GetLag returns for how long commits have not been restorable. The backup must be running.
func (s *Status) GetLag() time.Duration {
	if s.Chain == nil || s.Chain.FirstTime == 0 {
		return s.Now.Sub(s.UnprotectedSince.Time())
	}
	if loss := s.findOpenLoss(); loss != nil {
		return s.Now.Sub(loss.EarliestTime.Time())
	}
	return max(s.Now.Sub(s.Chain.LatestTime.Time()), convertVersions(s.version-s.Cursor)) // The time may have been reset.
}
