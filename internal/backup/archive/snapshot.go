package archive

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Snapshot describes a complete copy.
type Snapshot struct {
	// Time is the first that the snapshot can restore. It follows the versions of all pages.
	Time Second
	// Begin is the end of a log file, and precedes the versions of all pages.
	Begin kv.Version
	// Version is where the log ended at Time. It is 0 in format version 1.
	Version kv.Version
}

func getSnapshotPrefix(chainID string) string { return snapshotDirectory + chainID + "/" }

func (s Snapshot) formatName(chainID string) string {
	name := fmt.Sprintf("%s%012d-%016x", getSnapshotPrefix(chainID), int64(s.Time), s.Begin)
	if s.Version == 0 {
		return name
	}
	return fmt.Sprintf("%s-%016x", name, s.Version)
}

func parseSnapshotName(chainID, name string) (snapshot Snapshot, isValid bool) {
	// The comparison detects every error but the missing field of format version 1.
	_, _ = fmt.Sscanf(path.Base(name), "%d-%x-%x", &snapshot.Time, &snapshot.Begin, &snapshot.Version)
	return snapshot, snapshot.formatName(chainID) == name
}

// GetRangePrefix returns the prefix of the files of the snapshots that start at begin.
func GetRangePrefix(chainID string, begin kv.Version) string {
	return fmt.Sprintf("%s%s/%016x/", rangeDirectory, chainID, begin)
}

// WriteSnapshot publishes a snapshot. files are in key order.
func WriteSnapshot(ctx context.Context, location blob.Location, chainID string, snapshot Snapshot, files []File) error {
	err := WriteDocument(ctx, location, snapshot.formatName(chainID), files)
	if errors.Is(err, blob.ErrWrongLocation) {
		return errors.Join(err, location.Delete(ctx, snapshot.formatName(chainID))) // It would make a mount point pass HasSnapshotOf.
	}
	return err
}

// ListSnapshots returns the snapshots of a chain, oldest first.
func ListSnapshots(ctx context.Context, location blob.Location, chainID string) ([]Snapshot, error) {
	files, err := location.List(ctx, getSnapshotPrefix(chainID))
	var snapshots []Snapshot
	for _, file := range files {
		if snapshot, isValid := parseSnapshotName(chainID, file.Name); isValid {
			snapshots = append(snapshots, snapshot)
		}
	}
	return snapshots, err
}

// readSnapshot returns the files of a snapshot, if they pass checkPresence.
func readSnapshot(ctx context.Context, location blob.Location, chainID string, snapshot Snapshot, damage Damage) ([]File, error) {
	files, err := ReadDocument[[]File](ctx, location, snapshot.formatName(chainID))
	if err != nil {
		return nil, err
	}
	return files, checkPresence(ctx, location, GetRangePrefix(chainID, snapshot.Begin), files, damage)
}

// checkPresence returns ErrDamaged unless each of files exists under prefix with its size, and is not in damage.
func checkPresence(ctx context.Context, location blob.Location, prefix string, files []File, damage Damage) error {
	listed, err := location.List(ctx, prefix)
	if err != nil {
		return err
	}
	sizes := make(map[string]int64, len(listed))
	for _, file := range listed {
		sizes[file.Name] = file.Size
	}
	for _, file := range files {
		switch size, isPresent := sizes[file.Name]; {
		case damage[file.Name] != nil:
			return damage[file.Name]
		case !isPresent:
			return newDamageError(location, file.Name, "%v", blob.ErrNotFound)
		case size != file.Size:
			return newDamageError(location, file.Name, "it is truncated or replaced: it has %d bytes, expected %d", size, file.Size)
		}
	}
	return nil
}

// DeleteSnapshot removes a snapshot, and the log that its successor does not need.
// The document goes last, so that a later call finishes an interrupted one.
//
// An earlier call has deleted the files that precede expiredVersion, which may be 0. The listings start there: from
// snapshot they would miss the files of one whose document was lost, and from the chain's beginning a versioned
// bucket would scan the delete marker of every file that it has ever had.
func DeleteSnapshot(
	ctx context.Context, location blob.Location, chainID string, expiredVersion kv.Version, snapshot, successor Snapshot,
) error {
	rangeFiles, err := location.ListRange(ctx, rangeDirectory+chainID+"/",
		GetRangePrefix(chainID, expiredVersion), GetRangePrefix(chainID, successor.Begin))
	if err != nil {
		return err
	}
	logFiles, err := listLogFiles(ctx, location, chainID, expiredVersion, successor.Begin)
	if err != nil {
		return err
	}
	var names []string
	for _, file := range rangeFiles {
		names = append(names, file.Name)
	}
	for _, file := range logFiles {
		names = append(names, file.FormatName())
	}
	err = errors.Join(
		DeleteFiles(ctx, location, names),
		location.DeletePartial(ctx, rangeDirectory+chainID+"/", GetRangePrefix(chainID, successor.Begin)),
		location.DeletePartial(ctx, logDirectory+chainID+"/", getLogNamePrefix(chainID, successor.Begin)+"."),
	)
	if err != nil {
		return err
	}
	return location.Delete(ctx, snapshot.formatName(chainID))
}

// DeleteFiles removes the named files, in any order.
func DeleteFiles(ctx context.Context, location blob.Location, names []string) error {
	return forEachIndex(ctx, len(names), func(ctx context.Context, index int) error { return location.Delete(ctx, names[index]) })
}
