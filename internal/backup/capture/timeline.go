package capture

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// maxRoundSpan of versions bounds a round, so that one that catches up still advances the hold.
	maxRoundSpan = archive.MaxRoundSeconds * time.Second
	// recordDelay is the time after which an idle store has ordered another record.
	recordDelay = 60 * time.Millisecond
	// minSkip is above the pause of a change of the leader.
	minSkip = 5 * time.Second
)

// timeline assigns the records of the commit order to seconds. Its zero value is empty.
// Their times never decrease, so each second is one span of versions.
type timeline struct {
	// records follow the cursor.
	records []kv.OrderRecordHeader
}

// convertVersions uses that a version of the built-in store is a microsecond of its leader's monotonic clock.
func convertVersions(count kv.Version) time.Duration { return time.Duration(count) * time.Microsecond }

// takeWholeSeconds waits until a second after the chain's latest time has ended. It returns
// the records after the cursor that precede endTime, and adds the skipped and the ambiguous seconds to state.Chain.
func (t *timeline) takeWholeSeconds(ctx context.Context, store kv.Store, feed kv.ChangeFeed, state *State) (records []kv.OrderRecordHeader, endTime archive.Second, err error) {
	last := kv.OrderRecordHeader{Version: state.Cursor, WallTime: state.CursorTime}
	for {
		if len(t.records) > 0 {
			last = t.records[len(t.records)-1]
		}
		listed, err := feed.ListOrderRecordHeaders(ctx, last.Version)
		if err != nil {
			return nil, 0, err
		}
		previousVersion := last.Version
		for _, record := range listed {
			if last.WallTime.Sub(record.WallTime) > kv.MaxClockJitter {
				return nil, 0, &clockResetError{last.WallTime, record.WallTime}
			}
			// This changes only the records of a release up to 0.3.0.
			record.WallTime = slices.MaxFunc([]time.Time{record.WallTime, last.WallTime, state.Chain.LatestTime.Time()}, time.Time.Compare)
			if record.WallTime.Sub(last.WallTime) > minSkip {
				if err := recordSkip(ctx, store, state.Chain, last, record); err != nil {
					return nil, 0, err
				}
			}
			t.records, last = append(t.records, record), record
		}
		isCaughtUp := convertVersions(last.Version-previousVersion) < recordDelay
		endTime = archive.GetSecond(last.WallTime)
		if endTime > state.Chain.LatestTime && (isCaughtUp || convertVersions(last.Version-state.Cursor) >= maxRoundSpan) {
			break
		}
		if isCaughtUp && !wait.Sleep(ctx, (endTime+1).Time().Sub(last.WallTime)+recordDelay) {
			return nil, 0, ctx.Err()
		}
	}
	// A round without records may skip any time, as after a pause of the store.
	endTime = min(endTime, max(state.Chain.LatestTime+archive.MaxRoundSeconds, archive.GetSecond(t.records[0].WallTime)))
	count := slices.IndexFunc(t.records, func(record kv.OrderRecordHeader) bool { return archive.GetSecond(record.WallTime) >= endTime })
	for _, record := range t.records[:count+1] {
		state.Chain.ExcludeClockOffset(record.WallTime, record.ClockOffset, 0)
	}
	records, t.records = t.records[:count], slices.Clone(t.records[count:])
	return records, endTime, nil
}

// recordSkip adds the seconds between two adjacent records to chain. They are a jump of the clock unless the store has paused.
func recordSkip(ctx context.Context, store kv.Store, chain *archive.Chain, previous, next kv.OrderRecordHeader) error {
	skip := archive.Interval{EarliestTime: archive.GetSecond(previous.WallTime) + 1, LatestTime: archive.GetSecond(next.WallTime)}
	chain.AddSkip(skip.EarliestTime, skip.LatestTime)
	if next.WallTime.Sub(previous.WallTime)-convertVersions(next.Version-previous.Version) <= minSkip {
		return nil
	}
	restarts, err := store.ListRestarts(ctx, next.Version)
	if err == nil && !slices.ContainsFunc(restarts, func(restart kv.Restart) bool { return restart.LastVersion == previous.Version }) {
		chain.LastJump = skip
	}
	return err
}

// checkIncarnation returns kv.ErrHistoryLost if an incarnation starts in (after, until].
// The earlier commits then no longer add up to the store's rows.
func checkIncarnation(ctx context.Context, store kv.Store, after, until kv.Version) error {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	incarnations, err := store.ListIncarnations(ctx, until)
	if number := kv.GetIncarnationNumber(incarnations); number > after {
		return fmt.Errorf("%w: an operator forced a recovery, or discarded or accepted ranges, at version %d", kv.ErrHistoryLost, number)
	}
	return err
}
