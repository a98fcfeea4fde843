package capture

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

const (
	// minSkip is above the pause of a change of the leader.
	minSkip = kv.MinForwardClockJump
	// A step back of up to clockTolerance is within the accuracy of synchronized clocks, and makes no second ambiguous.
	clockTolerance = kv.MinBackwardClockJump
	// The store follows a step of its nodes' clocks within about clockFollowDelay.
	clockFollowDelay = time.Second
	// An outage cannot be told from a jump forward in a restart. Its first maxAssumedOutage counts as a pass of the clock.
	maxAssumedOutage = time.Hour
	// ambiguityWarningSeconds is above the number of seconds that a step back of up to a second makes ambiguous.
	ambiguityWarningSeconds = 3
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
	isBeingRecorded := s.getLastRecordedSecond() < second && second <= archive.GetSecond(s.Now)+1
	return isBeingRecorded || (s.Chain.LatestTime < second && second <= archive.GetSecond(s.GetLogTime())+1)
}

// getLastRecordedSecond returns the second up to which the chains record every pass of the store's clock.
// It is below a chain's LatestTime only after a step back. The clock is then about to pass the later seconds again.
func (s *Status) getLastRecordedSecond() archive.Second {
	// After a jump forward, only ClockSecond shows how far the clock was behind.
	clockSecond := cmp.Or(s.ClockSecond, archive.OpenEnd)
	switch {
	case s.Chain == nil:
		return archive.GetSecond(s.Now.Add(clockTolerance))
	case s.GetLogTime().Sub(s.Now) > clockTolerance:
		return min(clockSecond, archive.GetSecond(s.Now.Add(-convertVersions(s.version-s.Cursor))))
	default:
		return min(clockSecond, s.Chain.LatestTime, archive.GetSecond(s.Now.Add(clockTolerance)))
	}
}

// ExcludeAmbiguousTimes is archive.ExcludeAmbiguousTimes for the cluster's chains. It also excludes the seconds
// after getLastRecordedSecond, whose saved state lacks the writes that were acknowledged since the clock stepped back.
func (s *Status) ExcludeAmbiguousTimes(windows []archive.Window) []archive.Window {
	var chains []archive.Chain
	for _, chain := range slices.Concat(s.closedChains, []*archive.Chain{s.Chain}) {
		if chain != nil {
			chains = append(chains, *chain)
		}
	}
	chains = append(chains, archive.Chain{Source: s.Source, Repeats: s.unsavedPasses})
	var recorded []archive.Window
	for _, window := range windows {
		window.LatestTime = min(window.LatestTime, s.getLastRecordedSecond())
		if window.EarliestTime <= window.LatestTime {
			recorded = append(recorded, window)
		}
	}
	return archive.ExcludeAmbiguousTimes(recorded, chains)
}

// isPresentAmbiguous reports whether no restore may name one of the last seconds of s.Chain, which must not be nil.
func (s *Status) isPresentAmbiguous() bool {
	recent := archive.Window{Chain: *s.Chain, EarliestTime: s.Chain.LatestTime - ambiguityWarningSeconds, LatestTime: s.Chain.LatestTime}
	return len(s.ExcludeAmbiguousTimes([]archive.Window{recent})) == 0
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
	s.ClockSecond = 0
	if assignedTime.Sub(wallTime) <= clockTolerance || archive.GetSecond(wallTime) == passed.LatestTime {
		return
	}
	s.ClockSecond = archive.GetSecond(wallTime)
	s.Chain.AddRepeat(s.ClockSecond+1, s.Horizon) // The clock is about to pass it again.
	for second := passed.EarliestTime; second <= passed.LatestTime; second++ {
		s.Chain.AddRepeat(second, s.Horizon) // The log has passed it before the clock.
	}
}

// recordPause adds to s.Chain the seconds that the clock has passed again between two steps that are far apart.
// previous has its assigned time as WallTime. The call precedes recordClock for step.
func (s *State) recordPause(previous, step kv.Step) {
	duration := convertVersions(step.Version - previous.Version)
	if step.FollowsOutage {
		duration = maxAssumedOutage
	} else if duration < time.Second {
		return
	}
	passedSecond := archive.GetSecond(previous.WallTime)
	startSecond := cmp.Or(s.ClockSecond, passedSecond)
	// A skip does not count as a pass of an earlier chain's seconds.
	isSkip := step.WallTime.Sub(previous.WallTime) > minSkip
	endSecond := min(archive.GetSecond(step.WallTime), startSecond+1+archive.Second(duration/time.Second))
	for second := startSecond + 1; second <= endSecond; second++ {
		if second <= passedSecond || (isSkip && max(s.FutureSpan.EarliestTime, s.FutureSkipEnd) <= second && second <= s.FutureSpan.LatestTime) {
			s.Chain.AddRepeat(second, s.Horizon)
		}
	}
}

// updateFutureSpan sets FutureSpan and FutureSkipEnd for a chain that starts at startTime. s.Chain is still its predecessor, or nil.
func (s *State) updateFutureSpan(ctx context.Context, transaction *kv.Transaction, startTime archive.Second) error {
	chains, err := catalog.ReadValues[archive.Chain](ctx, transaction, kv.RangeRead{Range: kv.PrefixRange(keys.ClosedBackupChain(""))})
	s.FutureSpan, s.FutureSkipEnd = archive.Interval{}, 0
	for _, chain := range append(chains, s.Chain) {
		if chain != nil && chain.LatestTime > startTime {
			earliestTime := cmp.Or(chain.StartTime, chain.FirstTime, chain.LatestTime)
			s.FutureSpan.EarliestTime = min(earliestTime, cmp.Or(s.FutureSpan.EarliestTime, earliestTime))
			s.FutureSpan.LatestTime = max(chain.LatestTime, s.FutureSpan.LatestTime)
			skipEnd := earliestTime
			for _, skip := range chain.Skips {
				if skip.EarliestTime <= startTime && startTime < skip.LatestTime {
					skipEnd = skip.LatestTime // The clock is inside skip now, which proves a jump.
				}
			}
			s.FutureSkipEnd = min(skipEnd, cmp.Or(s.FutureSkipEnd, skipEnd))
		}
	}
	return err
}

// listGapTimes returns the seconds that the clock may have passed between s.Chain and a chain that starts at
// the given version, if it stepped back meanwhile. Neither chain would show those passes.
// A forced recovery advances the versions by its own machine's clock, so with hasRecovery they show no step; see addUnsavedPasses.
func (s *State) listGapTimes(at kv.ReadVersion, gapCause error, hasRecovery bool) (times archive.IntervalList) {
	duration := convertVersions(at.Version - s.Cursor)
	if cause, ok := errors.AsType[*clockStepError](gapCause); ok {
		// The clock may have stepped again since, so the gap is measured from both ends.
		duration = convertVersions(at.Version - cause.step.Version)
		times = cause.unsavedTimes.AddPass(cause.step.WallTime.Add(-clockFollowDelay), clockFollowDelay+duration)
	} else if s.Chain == nil || hasRecovery || s.CursorTime.Add(duration).Sub(at.WallTime) <= clockTolerance {
		return nil
	}
	return times.AddPass(at.WallTime.Add(-duration), duration)
}

// saveClockRecord calls archive.WriteClockRecord if the skips or repeats of chain have changed.
func (c *coordinator) saveClockRecord(ctx context.Context, chain archive.Chain) error {
	if c.clockRecord.ID != chain.ID {
		c.clockRecord = archive.Chain{}
	}
	if slices.Equal(c.clockRecord.Skips, chain.Skips) && slices.Equal(c.clockRecord.Repeats, chain.Repeats) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	if err := archive.WriteClockRecord(ctx, c.config.Location, chain); err != nil {
		return err
	}
	c.clockRecord = chain
	return nil
}
