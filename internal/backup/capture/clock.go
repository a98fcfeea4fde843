package capture

import (
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
)

const (
	// minSkip is above the pause of a change of the leader.
	minSkip = 5 * time.Second
	// A step back of up to clockTolerance is within the accuracy of synchronized clocks, and makes no second ambiguous.
	clockTolerance = 100 * time.Millisecond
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

// IsPending reports whether the store's clock has reached second, or is about to, but the running chain has yet to follow it there.
func (s *Status) IsPending(second archive.Second) bool {
	if s.Chain == nil {
		return false
	}
	logTime, cursorWallTime := s.GetLogTime(), s.Now.Add(-convertVersions(s.version-s.Cursor))
	isRepeating := logTime.Sub(s.Now) > time.Second && archive.GetSecond(cursorWallTime) < second && second <= archive.GetSecond(s.Now)+1
	return isRepeating || (s.Chain.LatestTime < second && second <= archive.GetSecond(logTime)+1)
}

// ExcludeAmbiguousTimes is archive.ExcludeAmbiguousTimes for the cluster's chains.
func (s *Status) ExcludeAmbiguousTimes(windows []archive.Window) []archive.Window {
	var chains []archive.Chain
	for _, chain := range slices.Concat(s.closedChains, []*archive.Chain{s.Chain}) {
		if chain != nil {
			chains = append(chains, *chain)
		}
	}
	return archive.ExcludeAmbiguousTimes(windows, chains)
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

// recordClock adds to s.Chain what the clock did between two steps. previousTime and assignedTime are
// their results of AssignTime, and wallTime is the store's own time of the second one.
func (s *State) recordClock(previousTime, assignedTime, wallTime time.Time) {
	passed := archive.Interval{EarliestTime: archive.GetSecond(previousTime) + 1, LatestTime: archive.GetSecond(assignedTime)}
	if assignedTime.Sub(previousTime) > minSkip {
		s.Chain.AddSkip(passed)
	}
	if assignedTime.Sub(wallTime) <= clockTolerance || archive.GetSecond(wallTime) == passed.LatestTime {
		return
	}
	s.Chain.AddRepeat(archive.GetSecond(wallTime)+1, s.Horizon) // The clock is about to pass it again.
	for second := passed.EarliestTime; second <= passed.LatestTime; second++ {
		s.Chain.AddRepeat(second, s.Horizon) // The log has passed it before the clock.
	}
}
