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
	for _, jump := range jumps {
		previousTime, nextTime := time.UnixMicro(jump.PreviousTimeMicros), time.UnixMicro(jump.TimeMicros)
		if jump.IsBackward() {
			times, startTime = times.AddPass(startTime, previousTime.Sub(startTime)), nextTime
			continue
		}
		pause := convertVersions(jump.Version - jump.PreviousVersion)
		if jump.FollowsOutage {
			pause = max(pause, maxAssumedOutage)
		}
		endTime := previousTime.Add(min(pause, nextTime.Sub(previousTime)))
		times = times.AddPass(startTime, endTime.Sub(startTime))
		if nextTime.After(startTime) {
			startTime = nextTime
		}
	}
	return times.AddPass(startTime, at.WallTime.Sub(startTime)), nil
}

// ReadUnsavedPasses makes the windows of s exclude the seconds that the store's clock has passed again since s.Cursor.
func (s *Status) ReadUnsavedPasses(ctx context.Context, feed kv.ChangeFeed) (err error) {
	s.unsavedPasses, err = s.addUnsavedPasses(ctx, feed, kv.ReadVersion{Version: s.version, WallTime: s.Now}, nil)
	return err
}
