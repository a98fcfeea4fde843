package capture

import (
	"context"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// addUnsavedPasses returns times with the seconds that the store's clock has passed from s.Cursor to at,
// if it may have passed one of them before. Unlike the steps of the log, the store's clock jumps outlast a gap.
func (s *State) addUnsavedPasses(ctx context.Context, feed kv.ChangeFeed, at kv.ReadVersion, times archive.IntervalList) (archive.IntervalList, error) {
	if s.Cursor == 0 {
		return times, nil
	}
	allJumps, err := feed.ListClockJumps(ctx)
	if err != nil {
		return nil, err
	}
	jumps := slices.DeleteFunc(allJumps, func(jump kv.ClockJump) bool { return jump.Version <= s.Cursor || jump.Version > at.Version })
	savedSecond := archive.GetSecond(s.CursorTime) + 1
	if s.Chain != nil {
		savedSecond = s.Chain.LatestTime
	}
	if s.ClockSecond == 0 && s.FutureSpan.LatestTime <= savedSecond && !slices.ContainsFunc(jumps, kv.ClockJump.IsBackward) {
		return times, nil
	}
	startTime := savedSecond.Time()
	if s.ClockSecond != 0 {
		startTime = s.ClockSecond.Time()
	}
	// The last element ends the interval that follows the last jump.
	nowMicros := at.WallTime.UnixMicro()
	jumps = append(jumps, kv.ClockJump{PreviousVersion: at.Version, Version: at.Version, PreviousTimeMicros: nowMicros, TimeMicros: nowMicros})
	for index, jump := range jumps {
		previousTime, nextTime := time.UnixMicro(jump.PreviousTimeMicros), time.UnixMicro(jump.TimeMicros)
		duration := previousTime.Sub(startTime)
		// The list lacks the jumps under release 0.2.0 and those above its limit. Both precede its first one.
		if versionDuration := convertVersions(jump.PreviousVersion - s.Cursor); index == 0 && duration > versionDuration+maxClockStep {
			duration = versionDuration
		}
		times = s.addPausePass(times.AddPass(startTime, duration), jump, savedSecond, at.WallTime)
		if jump.IsBackward() || nextTime.After(startTime) {
			startTime = nextTime
		}
	}
	return times, nil
}

// addPausePass returns times with the saved seconds, up to now, that the clock passed again if jump was a pause or a downtime.
// A wrong clock in a restart or a forced recovery causes the same jump, so its other seconds do not count.
func (s *State) addPausePass(times archive.IntervalList, jump kv.ClockJump, savedSecond archive.Second, now time.Time) archive.IntervalList {
	pause := convertVersions(jump.Version - jump.PreviousVersion)
	if jump.FollowsOutage {
		pause = max(pause, maxAssumedOutage)
	}
	previousTime := time.UnixMicro(jump.PreviousTimeMicros)
	endSecond := min(archive.GetSecond(previousTime.Add(pause)), archive.GetSecond(time.UnixMicro(jump.TimeMicros)), archive.GetSecond(now))
	for _, saved := range []archive.Interval{{LatestTime: savedSecond}, s.FutureSpan} {
		startTime := max(archive.GetSecond(previousTime), saved.EarliestTime-1).Time()
		times = times.AddPass(startTime, min(endSecond, saved.LatestTime).Time().Sub(startTime))
	}
	return times
}

// ReadUnsavedPasses makes the windows of s exclude the seconds that the store's clock has passed again since s.Cursor.
func (s *Status) ReadUnsavedPasses(ctx context.Context, feed kv.ChangeFeed) (err error) {
	s.unsavedPasses, err = s.addUnsavedPasses(ctx, feed, kv.ReadVersion{Version: s.version, WallTime: s.Now}, nil)
	return err
}
