package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Window is a chain that can restore the times from EarliestTime to its LatestTime.
type Window struct {
	archive.Chain
	EarliestTime archive.Second
}

func (w Window) String() string {
	return fmt.Sprintf("%v to %v (source %s)", w.EarliestTime, w.LatestTime, w.Source)
}

// ListWindows returns what location can restore, oldest first. It needs no cluster.
func ListWindows(ctx context.Context, location blob.Location) ([]Window, error) {
	chains, err := archive.ListChains(ctx, location)
	if err != nil {
		return nil, err
	}
	var windows []Window
	for _, chain := range chains {
		snapshots, err := archive.ListSnapshots(ctx, location, chain.ID)
		switch {
		case err != nil:
			return nil, err
		case chain.FirstTime == 0:
		case len(snapshots) == 0:
			// It stays listed, so that restoring it reports the damage instead of choosing an older chain.
			windows = append(windows, Window{chain, chain.FirstTime})
		default:
			earliest, err := archive.FindEarliestSnapshot(ctx, location, chain.ID, snapshots)
			if err != nil {
				return nil, err
			}
			windows = append(windows, Window{chain, earliest.Time})
		}
	}
	return windows, nil
}

// Selection says which state to restore.
type Selection struct {
	// Time is 0 for the latest.
	Time archive.Second
	// Source may be empty unless several clusters have a backup of that time in the location.
	Source string
}

// ChoosePoint returns the state that selection names among windows.
func ChoosePoint(windows []Window, selection Selection) (archive.Point, error) {
	var candidates []Window
	var descriptions []string
	for _, window := range windows {
		descriptions = append(descriptions, window.String())
		hasTime := selection.Time == 0 || (window.EarliestTime <= selection.Time && selection.Time <= window.LatestTime)
		if hasTime && (selection.Source == "" || selection.Source == window.Source) {
			candidates = append(candidates, window)
		}
	}
	available := strings.Join(descriptions, ", ")
	switch {
	case len(windows) == 0:
		return archive.Point{}, errors.New("the location holds no backup with a complete snapshot")
	case len(candidates) == 0:
		return archive.Point{}, fmt.Errorf("no backup has the requested time and source; the location restores %s", available)
	case slices.ContainsFunc(candidates, func(window Window) bool { return window.Source != candidates[0].Source }):
		return archive.Point{}, fmt.Errorf("several clusters have backups in the location; choose one with --source: %s", available)
	}
	newest := candidates[len(candidates)-1]
	if selection.Time == 0 {
		selection.Time = newest.LatestTime
	}
	return archive.Point{Chain: newest.Chain, Time: selection.Time}, nil
}

// versionMargin covers the difference between this machine's clock and that of the source.
const versionMargin = 24 * time.Hour

// ChooseFirstVersion returns a version above any that the source of point can have reached
// by now, also after the restored time. A stream's sequence numbers then keep rising past
// every one that a consumer has seen, and every old shard iterator has expired.
//
// A version is a microsecond, and versions never run ahead of real time.
func ChooseFirstVersion(point archive.Point, now time.Time) kv.Version {
	elapsed := max(0, now.Sub(point.Chain.LatestTime.Time()))
	return point.Chain.Version + kv.Version((elapsed + versionMargin).Microseconds())
}
