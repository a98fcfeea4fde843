package capture

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/wait"
)

// PassFinder searches the store's log for a pass of the clock that the backup has yet to save.
// A Status cannot show one if the clock has stepped back and then forward. A PassFinder serves one call.
type PassFinder struct {
	Feed kv.ChangeFeed
	// The steps up to checkedVersion have no pass. The search ends at endVersion, that of the first Status.
	checkedVersion, endVersion kv.Version
	// isBehind means that the last step that was checked precedes the second.
	isBehind bool
}

// HasUnsavedPass reports whether the clock has passed second, or was about to, after status.Cursor.
// second must be the same in each call. If the store no longer has those steps, only its clock jumps show a pass.
func (f *PassFinder) HasUnsavedPass(ctx context.Context, status *Status, second archive.Second) (bool, error) {
	f.checkedVersion, f.endVersion = max(f.checkedVersion, status.Cursor), cmp.Or(f.endVersion, status.version)
	for status.Chain != nil && f.checkedVersion < f.endVersion {
		steps, err := f.Feed.ListSteps(ctx, f.checkedVersion)
		if errors.Is(err, kv.ErrHistoryLost) {
			f.checkedVersion = f.endVersion
		} else if err != nil {
			return false, err
		} else if len(steps) == 0 {
			wait.Sleep(ctx, stepDelay) // The voter that answered is behind.
		}
		for _, step := range steps {
			stepSecond := archive.GetSecond(step.WallTime)
			if stepSecond+1 == second || (step.FollowsOutage && f.isBehind && stepSecond >= second) {
				return true, nil
			}
			f.checkedVersion, f.isBehind = step.Version, stepSecond < second
		}
	}
	passes, err := status.addUnsavedPasses(ctx, f.Feed, kv.ReadVersion{Version: status.version, WallTime: status.Now}, nil)
	return slices.ContainsFunc(passes, func(pass archive.Interval) bool { return pass.EarliestTime <= second && second <= pass.LatestTime }), err
}
