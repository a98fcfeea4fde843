package capture

import (
	"context"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
)

// GetLogTime returns a time by which the log has every commit so far. It is Now, unless the clock has stepped back.
func (s *Status) GetLogTime() time.Time {
	if s.Chain == nil {
		return s.Now
	}
	// The lag is how far Now is behind a clock that has run on steadily from the cursor.
	lag := s.CursorTime.Add(convertVersions(s.version - s.Cursor)).Sub(s.Now)
	return s.Now.Add(min(max(0, lag), maxClockStep))
}

// appendWindow appends window, without the times over which its chain's clock has jumped.
func (s *Status) appendWindow(windows []archive.Window, window archive.Window) []archive.Window {
	chain := window.Chain
	if !s.hasClockJumped(chain) {
		return append(windows, window)
	}
	before, after := window, window
	before.LatestTime, after.EarliestTime = min(window.LatestTime, chain.SkipStart), max(window.EarliestTime, chain.SkipEnd)
	return append(windows, before, after)
}

// updateHorizon lowers the horizon only if the clock has stepped back. The files are then still there; see hasExpired.
func (s *State) updateHorizon(now time.Time, policy Policy) {
	horizon := archive.GetSecond(now.Add(-policy.Retention))
	if policy.PinnedTime != 0 {
		horizon = min(horizon, policy.PinnedTime)
	}
	if horizon > s.Horizon || s.HorizonTime.Time().Sub(now) > maxClockStep {
		s.Horizon = horizon
	}
	s.Retention, s.HorizonTime = policy.Retention, archive.GetSecond(now)
}

// hasClockJumped reports whether another chain refutes the skip of chain.
func (s *Status) hasClockJumped(chain archive.Chain) bool {
	return slices.ContainsFunc(s.Chains, chain.IsSkipRefutedBy) || (s.Chain != nil && chain.IsSkipRefutedBy(*s.Chain))
}

// recordSkip sets the skip of chain if its next round ends over maxClockStep later. It never replaces a known jump of the clock,
// but extends it over a second one.
func (c *coordinator) recordSkip(ctx context.Context, chain *archive.Chain, endTime archive.Second) error {
	if endTime.Time().Sub(chain.LatestTime.Time()) <= maxClockStep {
		return nil
	}
	status, err := GetStatus(ctx, c.config.Store)
	if err != nil {
		return err
	}
	next := *chain
	next.SkipStart, next.SkipEnd = chain.LatestTime, endTime
	if !status.hasClockJumped(*chain) {
		*chain = next
	} else if status.hasClockJumped(next) {
		chain.SkipEnd = endTime
	}
	return nil
}
