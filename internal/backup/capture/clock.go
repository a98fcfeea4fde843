package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// The store's time decreases only at a kv.ClockReset. That ends the chain and its source, and the
// seconds after the new time belong to the next source: the earlier chains exclude them.

// clockResetError ends a chain at an order record whose time is below the saved ones.
type clockResetError struct{ previousTime, newTime time.Time }

func (e *clockResetError) Error() string {
	return fmt.Sprintf("the cluster time was set back from %v to %v",
		archive.GetSecond(e.previousTime), archive.GetSecond(e.newTime))
}

// findUnsavedReset returns the lowest second to which the time was reset in (s.Cursor, at.Version], or 0.
func (s *State) findUnsavedReset(ctx context.Context, store kv.Store, at kv.ReadVersion) (archive.Second, error) {
	if s.Cursor == 0 {
		return 0, nil
	}
	resets, err := store.ListClockResets(ctx, at.Version)
	var resetTime archive.Second
	for _, reset := range resets {
		if reset.Version > s.Cursor {
			resetTime = getEarlierSecond(resetTime, archive.GetSecond(time.UnixMicro(reset.TimeMicros)))
		}
	}
	return resetTime, err
}

// getEarlierSecond returns the minimum of current and second. current is 0 if there is none.
func getEarlierSecond(current, second archive.Second) archive.Second {
	return min(cmp.Or(current, second), second)
}

// findResetTime is findUnsavedReset for a chain that starts at the given version. It also covers saved times that are
// ahead without a reset: a forced recovery has lost their records, or release 0.3.0 had assigned them after a step.
func (s *State) findResetTime(ctx context.Context, store kv.Store, at kv.ReadVersion, gapCause error) (archive.Second, error) {
	resetTime, err := s.findUnsavedReset(ctx, store, at)
	if cause, isReset := errors.AsType[*clockResetError](gapCause); isReset {
		resetTime = getEarlierSecond(resetTime, archive.GetSecond(cause.newTime))
	}
	if s.CursorTime.Sub(at.WallTime) > kv.MaxClockJitter {
		resetTime = getEarlierSecond(resetTime, archive.GetSecond(at.WallTime))
	}
	return resetTime, err
}

// writeClockRecords stores the exclusion of the seconds after resetTime in the location, for the commands that read only that.
func (c *coordinator) writeClockRecords(ctx context.Context, resetTime archive.Second) error {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	status, err := GetStatus(ctx, c.config.Store)
	if err != nil {
		return err
	}
	for _, chain := range status.listAllChains() {
		if !chain.ExcludeAfter(resetTime) {
			continue
		}
		// A chain that the location lacks needs no record.
		err := archive.WriteClockRecord(ctx, c.config.Location, chain)
		if err != nil && !errors.Is(err, blob.ErrWrongLocation) {
			return err
		}
	}
	return nil
}

// clockRecordInterval bounds the versions of a clock record, since an offset extends the repeats in each round.
const clockRecordInterval = time.Minute

// updateClockRecord keeps the running chain's repeats for the case that its checkpoint is lost.
func (c *coordinator) updateClockRecord(ctx context.Context, chain archive.Chain) error {
	if len(chain.Repeats) == 0 || slices.Equal(chain.Repeats, c.recordedRepeats) || time.Since(c.clockRecordTime) < clockRecordInterval {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	if err := archive.WriteClockRecord(ctx, c.config.Location, chain); err != nil {
		return err
	}
	c.recordedRepeats, c.clockRecordTime = chain.Repeats, time.Now()
	return nil
}

// excludeAfterReset stores the exclusion of the seconds after resetTime in state.Chain and the closed chains.
func excludeAfterReset(ctx context.Context, transaction *kv.Transaction, state *State, resetTime archive.Second) error {
	if state.Chain != nil {
		state.Chain = new(*state.Chain)
		state.Chain.ExcludeAfter(resetTime)
	}
	chains, err := readClosedChains(ctx, transaction)
	for _, chain := range chains {
		if chain.ExcludeAfter(resetTime) {
			err = errors.Join(err, metadata.WriteValue(transaction, keys.ClosedBackupChain(chain.ID), *chain))
		}
	}
	return err
}

// copyClockResets runs at the start of a chain. A reset ends the chain, so each restorable state has all earlier resets.
func copyClockResets(ctx context.Context, transaction *kv.Transaction) error {
	resets, err := transaction.Store.ListClockResets(ctx, transaction.At.Version)
	if err != nil {
		return err
	}
	return metadata.WriteClockResets(transaction, resets...)
}

// listAllChains includes the chains that have expired or have no snapshot.
func (s *Status) listAllChains() (chains []archive.Chain) {
	for _, chain := range slices.Concat(s.closedChains, []*archive.Chain{s.Chain}) {
		if chain != nil {
			chains = append(chains, *chain)
		}
	}
	return chains
}

// IsPending reports whether the store's time has reached second, or is about to, but the running chain has yet to save it.
func (s *Status) IsPending(second archive.Second) bool {
	return s.Chain != nil && s.Chain.LatestTime < second && second <= archive.GetSecond(s.Now)+1
}

// ExcludeAmbiguousTimes is archive.ExcludeAmbiguousTimes for the cluster's chains. It also excludes the seconds
// that the running chain has yet to reach, which a chain has only if an earlier release's clock stepped back.
func (s *Status) ExcludeAmbiguousTimes(windows []archive.Window) []archive.Window {
	latestTime := archive.GetSecond(s.Now)
	if s.Chain != nil {
		latestTime = min(latestTime, s.Chain.LatestTime)
	}
	windows = archive.ExcludeIntervals(windows, []archive.Interval{archive.GetIntervalAfter(latestTime)})
	return archive.ExcludeAmbiguousTimes(windows, s.listAllChains())
}
