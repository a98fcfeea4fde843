package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Second is a Unix time on the store's clock. The state at a Second has every commit
// that was acknowledged before it, and none that started at or after it.
type Second int64

// GetSecond rounds t down.
func GetSecond(t time.Time) Second { return Second(t.Unix()) }

// Time returns s in UTC.
func (s Second) Time() time.Time { return time.Unix(int64(s), 0).UTC() }

func (s Second) String() string { return s.Time().Format(time.RFC3339) }

// Chain describes an unbroken history.
type Chain struct {
	ID string
	// Source is a random id of the cluster, which its chains share.
	Source string
	// FirstTime is the Time of the first snapshot. Nothing can be restored while it is 0.
	FirstTime Second `json:",omitempty"`
	// The log is complete up to Version, which has the state at LatestTime.
	LatestTime Second
	Version    kv.Version
}

// Snapshot describes a complete copy.
type Snapshot struct {
	// Time is the first that the snapshot can restore. It follows the versions of all pages.
	Time Second
	// Begin is the end of a log file, and precedes the versions of all pages.
	Begin kv.Version
}

// LogFile identifies the changes of the versions (After, Until], all committed during Second.
type LogFile struct {
	ChainID      string
	After, Until kv.Version
	Second       Second
}

const (
	checkpointPrefix   = "checkpoints/"
	snapshotNameFormat = "%012d-%016x"
	logNameFormat      = "%016x-%016x-%d"
	// The versions of a period, 71 minutes, share a directory, so that a reader lists only those that it needs.
	periodBits = 32
)

func getSnapshotPrefix(chainID string) string { return "snapshots/" + chainID + "/" }

func (s Snapshot) formatName(chainID string) string {
	return getSnapshotPrefix(chainID) + fmt.Sprintf(snapshotNameFormat, int64(s.Time), s.Begin)
}

// GetRangePrefix returns the prefix of the files of the snapshot that starts at begin.
func GetRangePrefix(chainID string, begin kv.Version) string {
	return fmt.Sprintf("ranges/%s/%016x/", chainID, begin)
}

func getPeriodPrefix(chainID string, period kv.Version) string {
	return fmt.Sprintf("logs/%s/%08x/", chainID, period)
}

func (f LogFile) formatName() string {
	return getPeriodPrefix(f.ChainID, f.Until>>periodBits) + fmt.Sprintf(logNameFormat, f.Until, f.After, int64(f.Second))
}

// WriteCheckpoint publishes how far chain can be restored.
func WriteCheckpoint(ctx context.Context, location blob.Location, chain Chain) error {
	return WriteDocument(ctx, location, checkpointPrefix+chain.ID, chain)
}

// ReadCheckpoint is ReadDocument for the checkpoint of a chain.
func ReadCheckpoint(ctx context.Context, location blob.Location, chainID string) (Chain, error) {
	return ReadDocument[Chain](ctx, location, checkpointPrefix+chainID)
}

// ListChains returns the chains in location, in the order of their ids.
func ListChains(ctx context.Context, location blob.Location) ([]Chain, error) {
	files, err := location.List(ctx, checkpointPrefix)
	chains := make([]Chain, len(files))
	for i := 0; i < len(files) && err == nil; i++ {
		chains[i], err = ReadDocument[Chain](ctx, location, files[i].Name)
	}
	return chains, err
}

// WriteSnapshot publishes a snapshot. files are in key order.
func WriteSnapshot(ctx context.Context, location blob.Location, chainID string, snapshot Snapshot, files []File) error {
	return WriteDocument(ctx, location, snapshot.formatName(chainID), files)
}

// ListSnapshots returns the snapshots of a chain, oldest first.
func ListSnapshots(ctx context.Context, location blob.Location, chainID string) ([]Snapshot, error) {
	files, err := location.List(ctx, getSnapshotPrefix(chainID))
	var snapshots []Snapshot
	for _, file := range files {
		var snapshot Snapshot
		if _, err := fmt.Sscanf(path.Base(file.Name), snapshotNameFormat, &snapshot.Time, &snapshot.Begin); err == nil && snapshot.formatName(chainID) == file.Name {
			snapshots = append(snapshots, snapshot)
		}
	}
	return snapshots, err
}

// FindEarliestSnapshot returns the first of snapshots, a non-empty result of ListSnapshots,
// or the second if DeleteSnapshot has removed a part of the first.
func FindEarliestSnapshot(ctx context.Context, location blob.Location, chainID string, snapshots []Snapshot) (Snapshot, error) {
	oldest := snapshots[0]
	if len(snapshots) == 1 {
		return oldest, nil
	}
	files, err := ReadDocument[[]File](ctx, location, oldest.formatName(chainID))
	switch {
	case errors.Is(err, blob.ErrNotFound):
		return snapshots[1], nil
	case errors.Is(err, ErrDamaged):
		return oldest, nil // Restoring it reports the damage.
	case err != nil:
		return Snapshot{}, err
	}
	listed, err := location.List(ctx, GetRangePrefix(chainID, oldest.Begin))
	if err != nil {
		return Snapshot{}, err
	}
	isPresent := map[string]bool{}
	for _, file := range listed {
		isPresent[file.Name] = true
	}
	if slices.ContainsFunc(files, func(file File) bool { return !isPresent[file.Name] }) {
		return snapshots[1], nil
	}
	return oldest, nil
}

// DeleteSnapshot removes a snapshot, and the log that its successor does not need.
// Its range files go first, by which FindEarliestSnapshot detects an interrupted call.
// The document goes last, so that a later call finishes an interrupted one.
func DeleteSnapshot(ctx context.Context, location blob.Location, chainID string, snapshot, successor Snapshot) error {
	if snapshot.Begin != successor.Begin { // a repeated publication shares the files
		if err := blob.DeleteAll(ctx, location, GetRangePrefix(chainID, snapshot.Begin)); err != nil {
			return err
		}
	}
	for period := snapshot.Begin >> periodBits; period < successor.Begin>>periodBits; period++ {
		if err := blob.DeleteAll(ctx, location, getPeriodPrefix(chainID, period)); err != nil {
			return err
		}
	}
	return location.Delete(ctx, snapshot.formatName(chainID))
}

// DeleteChain removes every file of a chain, the checkpoint first.
func DeleteChain(ctx context.Context, location blob.Location, chainID string) error {
	err := location.Delete(ctx, checkpointPrefix+chainID)
	for _, directory := range []string{"snapshots/", "ranges/", "logs/"} {
		if err == nil {
			err = blob.DeleteAll(ctx, location, directory+chainID+"/")
		}
	}
	return err
}
