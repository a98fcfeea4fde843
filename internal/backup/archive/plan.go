package archive

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Point names a state that a chain can restore.
type Point struct {
	Chain Chain
	// Time is at most Chain.LatestTime.
	Time Second
	// MaxSnapshotTime, if it is not 0, excludes the later snapshots.
	MaxSnapshotTime Second `json:",omitempty"`
}

// OpenView finds the files of point. It reads no data file.
func OpenView(ctx context.Context, location blob.Location, point Point) (*View, error) {
	chainID, maxTime := point.Chain.ID, point.Time
	if point.MaxSnapshotTime != 0 {
		maxTime = min(maxTime, point.MaxSnapshotTime)
	}
	snapshots, err := ListSnapshots(ctx, location, chainID)
	if err != nil {
		return nil, err
	}
	snapshots = slices.DeleteFunc(snapshots, func(snapshot Snapshot) bool { return snapshot.Time > maxTime })
	if len(snapshots) == 0 {
		return nil, newDamageError(location, getSnapshotPrefix(chainID), "no snapshot is from %v or earlier", maxTime)
	}
	snapshot, view := snapshots[len(snapshots)-1], &View{Location: location}
	if view.Base, err = ReadDocument[[]File](ctx, location, snapshot.formatName(chainID)); err != nil {
		return nil, err
	}
	view.Logs, view.Version, err = findLogs(ctx, location, point, snapshot.Begin)
	return view, err
}

// logLink is the last file of a gapless path of log files.
type logLink struct {
	file  File
	after kv.Version
}

// findLogs returns the files from begin to the state at point.Time, and that state's version.
//
// Writers that were replaced leave files that overlap the others or lead nowhere, so
// it follows every path from begin. A path is complete when it reaches the chain's
// version, or a file from point.Time or later.
func findLogs(ctx context.Context, location blob.Location, point Point, begin kv.Version) ([]File, kv.Version, error) {
	chain, links, furthest := point.Chain, map[kv.Version]logLink{begin: {}}, begin
	listPath := func(end kv.Version) (files []File) {
		for version := end; version != begin; version = links[version].after {
			files = append(files, links[version].file)
		}
		slices.Reverse(files)
		return files
	}
	for period := begin >> periodBits; period <= chain.Version>>periodBits; period++ {
		listed, err := location.List(ctx, getPeriodPrefix(chain.ID, period))
		if err != nil {
			return nil, 0, err
		}
		for _, file := range listed {
			parsed := LogFile{ChainID: chain.ID}
			_, err := fmt.Sscanf(path.Base(file.Name), logNameFormat, &parsed.Until, &parsed.After, &parsed.Second)
			if _, isReached := links[parsed.After]; err != nil || !isReached || parsed.After >= parsed.Until || parsed.formatName() != file.Name {
				continue
			}
			if parsed.Second >= point.Time {
				return listPath(parsed.After), parsed.After, nil
			}
			links[parsed.Until], furthest = logLink{File{Name: file.Name, Size: file.Size}, parsed.After}, parsed.Until
		}
	}
	if _, isReached := links[chain.Version]; isReached {
		return listPath(chain.Version), chain.Version, nil
	}
	return nil, 0, newDamageError(location, getPeriodPrefix(chain.ID, furthest>>periodBits), "the log file named *-%016x-* is missing; it follows %q", furthest, links[furthest].file.Name)
}
