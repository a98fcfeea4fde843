package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// FindBoundary returns a version that separates the rows of keyRange: a row was written at or
// before it if and only if that write is part of the view's state. v is a result of OpenView.
// Each key of keyRange must be versionstamped, and getVersion returns the version in it.
//
// A merged log file records the second of each write but not its version. So where the state
// ends inside such a file, the keys supply it.
func (v *View) FindBoundary(
	ctx context.Context, keyRange kv.Range, getVersion func(key []byte) kv.Version,
) (kv.Version, error) {
	var boundary kv.Version
	err := v.readFiles(ctx, func(files *plan) error {
		boundary = files.version
		partial := slices.DeleteFunc(slices.Clone(files.logs), func(file LogFile) bool { return file.Until <= boundary })
		layers, selected := listLogLayers(v.Location, partial), selection{keyRange: keyRange, endTime: v.endTime}
		_, err := mergeLayers(ctx, layers, &v.indexes, selected, func(next entry, _ int64, _ *clearSweep) error {
			boundary = max(boundary, getVersion(next.key))
			return nil
		})
		return err
	})
	return boundary, err
}

// FindHighestBoundary is FindBoundary, but returns the version before the first write to keyRange that the state
// lacks. It reads at most to the end of the next log file. If that is damaged, it returns FindBoundary's result.
func (v *View) FindHighestBoundary(
	ctx context.Context, keyRange kv.Range, getVersion func(key []byte) kv.Version,
) (kv.Version, error) {
	lowest, err := v.FindBoundary(ctx, keyRange, getVersion)
	if err != nil {
		return 0, err
	}
	changes, err := v.OpenLaterChanges(ctx, min(v.GetMaxVersion()+1, v.point.Chain.Version))
	highest := max(lowest, changes.GetMaxVersion())
	if err == nil {
		layers, selected := listLogLayers(v.Location, changes.plan.Load().logs), selection{keyRange: keyRange, startTime: v.endTime}
		_, err = mergeLayers(ctx, layers, &changes.indexes, selected, func(next entry, _ int64, _ *clearSweep) error {
			if version := getVersion(next.key); version > lowest { // A lower one is a later change to a row of the state.
				highest = min(highest, version-1)
			}
			return nil
		})
	}
	if errors.Is(err, ErrDamaged) {
		return lowest, nil
	}
	return highest, err
}
