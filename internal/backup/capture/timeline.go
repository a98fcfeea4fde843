package capture

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	// maxRoundSpan of versions bounds a round, so that one that catches up still advances the hold.
	maxRoundSpan = archive.MaxRoundSeconds * time.Second
	// stepDelay is the time after which an idle store has ordered another step.
	stepDelay = 60 * time.Millisecond
	// A clock that steps back by more than maxClockStep ends the chain.
	maxClockStep = time.Minute
)

// clockStepError ends a chain whose clock stepped back by more than maxClockStep.
type clockStepError struct {
	previousTime time.Time
	// step is the first one after the clock stepped back.
	step kv.Step
	// unsavedTimes has the seconds that the clock had passed, or passed again, since the chain was last saved.
	unsavedTimes archive.IntervalList
}

func (e *clockStepError) Error() string {
	return fmt.Sprintf("the store's clock stepped back from %v to %v", e.previousTime.UTC(), e.step.WallTime.UTC())
}

// timeline assigns the steps of the commit order to seconds. Its zero value is empty.
//
// The assigned times never decrease, so each second is one span of versions. After the
// clock has stepped back, they advance at half speed until it has caught up.
type timeline struct {
	// steps follow the cursor, and have their assigned time as WallTime.
	steps []kv.Step
}

// convertVersions uses that a version of the built-in store is a microsecond of its leader's monotonic clock.
func convertVersions(count kv.Version) time.Duration { return time.Duration(count) * time.Microsecond }

// AssignTime returns the time under which the backup saves step. previous has its assigned time as WallTime.
func AssignTime(previous, step kv.Step) time.Time {
	if earliest := previous.WallTime.Add(convertVersions(step.Version-previous.Version) / 2); step.WallTime.Before(earliest) {
		return earliest
	}
	return step.WallTime
}

// takeWholeSeconds waits until a second after the chain's latest time has ended. It returns
// the steps after the cursor that precede endTime, and records the clock's jumps in state.Chain.
func (t *timeline) takeWholeSeconds(ctx context.Context, feed kv.ChangeFeed, state *State) (steps []kv.Step, endTime archive.Second, err error) {
	last := kv.Step{Version: state.Cursor, WallTime: state.CursorTime}
	savedRepeats := state.Chain.Repeats
	for {
		if len(t.steps) > 0 {
			last = t.steps[len(t.steps)-1]
		}
		listed, err := feed.ListSteps(ctx, last.Version)
		if err != nil {
			return nil, 0, err
		}
		previousVersion := last.Version
		for _, step := range listed {
			if last.WallTime.Sub(step.WallTime) > maxClockStep {
				return nil, 0, &clockStepError{last.WallTime, step, state.Chain.ListUnsavedTimes(archive.GetSecond(last.WallTime), savedRepeats)}
			}
			assignedTime := AssignTime(last, step)
			state.recordPause(last, step)
			state.recordClock(last.WallTime, assignedTime, step.WallTime)
			step.WallTime = assignedTime
			t.steps, last = append(t.steps, step), step
		}
		isCaughtUp := convertVersions(last.Version-previousVersion) < stepDelay
		endTime = archive.GetSecond(last.WallTime)
		if endTime > state.Chain.LatestTime && (isCaughtUp || convertVersions(last.Version-state.Cursor) >= maxRoundSpan) {
			break
		}
		if isCaughtUp && !wait.Sleep(ctx, (endTime+1).Time().Sub(last.WallTime)+stepDelay) {
			return nil, 0, ctx.Err()
		}
	}
	// A round without steps may skip any time, as after a pause of the store.
	endTime = min(endTime, max(state.Chain.LatestTime+archive.MaxRoundSeconds, archive.GetSecond(t.steps[0].WallTime)))
	count := slices.IndexFunc(t.steps, func(step kv.Step) bool { return archive.GetSecond(step.WallTime) >= endTime })
	steps, t.steps = t.steps[:count], slices.Clone(t.steps[count:])
	return steps, endTime, nil
}

// checkRecoveries returns kv.ErrHistoryLost if one of steps, which follow the version previous, is that of a forced recovery.
func checkRecoveries(ctx context.Context, feed kv.ChangeFeed, previous kv.Version, steps []kv.Step) error {
	for _, step := range steps {
		if isRecovery, err := feed.IsForcedRecovery(ctx, previous, step.Version); err != nil {
			return err
		} else if isRecovery {
			return fmt.Errorf("%w: an operator forced a recovery after version %d", kv.ErrHistoryLost, previous)
		}
		previous = step.Version
	}
	return nil
}
