package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/beacon-ledger/lamina/internal/blob"
)

// A running chain's checkpoint changes each second, and a versioned bucket may limit the versions of one name.
// So it is a path of three files, each a complete Checkpoint whose LatestTime names the next one. Only the last
// is current. A file is rewritten when the name of its successor changes, which bounds its versions:
//
//	checkpoints/CHAIN            every 48 days, and once for each coordinator
//	checkpoints/CHAIN.1-PERIOD   every 34 minutes, at most 2,048 times
//	checkpoints/CHAIN.2-PERIOD   every second, at most 2,048 times
//
// Stored format: checkpointPeriods has the seconds that one name covers, by its depth in the path.
var checkpointPeriods = [...]Second{1: 1 << 22, 2: 1 << 11}

const maxCheckpointDepth = len(checkpointPeriods) - 1

// Checkpoint is what the cluster last reported about a chain.
type Checkpoint struct {
	Chain
	// Horizon is the time before which files may have expired. It is 0 in format version 1.
	Horizon Second `json:",omitempty"`
	// DamagedFiles names the files of the cluster's chains that it has found damaged.
	DamagedFiles []string `json:",omitempty"`
	// IsInPath is false if the first file is the only one, as it is up to release 0.3.0 and before a chain's first round.
	IsInPath bool `json:",omitempty"`
}

// GetCheckpointName returns the name of the first checkpoint file of a chain. It exists as long as the chain.
func GetCheckpointName(chainID string) string { return checkpointDirectory + chainID }

// formatCheckpointName returns the name of the file at depth in the path of a checkpoint with latestTime.
func formatCheckpointName(chainID string, depth int, latestTime Second) string {
	if depth == 0 {
		return GetCheckpointName(chainID)
	}
	return fmt.Sprintf("%s.%d-%d", GetCheckpointName(chainID), depth, int64(latestTime/checkpointPeriods[depth]))
}

// InitializeLocation creates the directory CheckpointDirectoryName, and checks that location is writable.
func InitializeLocation(ctx context.Context, location blob.Location) error {
	const probeName = checkpointDirectory + "probe"
	if err := location.Write(ctx, probeName, nil); err != nil {
		return err
	}
	return location.Delete(ctx, probeName)
}

// WriteCheckpoint publishes how far a chain has been saved, in one file. It needs InitializeLocation.
func WriteCheckpoint(ctx context.Context, location blob.Location, checkpoint Checkpoint) error {
	checkpoint.IsInPath = false
	return storeDocument(ctx, location.Replace, GetCheckpointName(checkpoint.ID), checkpoint)
}

// AdvanceCheckpoint publishes next in place of stored, the result of ReadCheckpoint or else the zero Checkpoint.
// It creates no directory. A file is written before the one that names it, so a reader always finds a whole path.
func AdvanceCheckpoint(ctx context.Context, location blob.Location, stored, next Checkpoint) error {
	next.IsInPath = true
	var obsoleteNames []string
	for depth := maxCheckpointDepth; depth >= 0; depth-- {
		name := formatCheckpointName(next.ID, depth, next.LatestTime)
		if err := storeDocument(ctx, location.Replace, name, next); err != nil {
			return err
		}
		if stored.IsInPath && name == formatCheckpointName(next.ID, depth, stored.LatestTime) {
			break
		}
		if stored.IsInPath && stored.LatestTime < next.LatestTime { // The file of stored remains for readers in progress.
			obsoleteNames = append(obsoleteNames, formatCheckpointName(next.ID, depth, stored.LatestTime-checkpointPeriods[depth]))
		}
	}
	return DeleteFiles(ctx, location, obsoleteNames)
}

// RefreshFirstCheckpoint rewrites the first file of the path that AdvanceCheckpoint has written for current.
func RefreshFirstCheckpoint(ctx context.Context, location blob.Location, current Checkpoint) error {
	current.IsInPath = true
	return storeDocument(ctx, location.Replace, GetCheckpointName(current.ID), current)
}

// ReadCheckpoint is ReadDocument for the current checkpoint of a chain. Its
// error matches blob.ErrNotFound only if the file of GetCheckpointName is absent.
func ReadCheckpoint(ctx context.Context, location blob.Location, chainID string) (Checkpoint, error) {
	return followCheckpointPath(location, chainID, func(name string) (Checkpoint, error) {
		return ReadDocument[Checkpoint](ctx, location, name)
	})
}

// ReadExpectedCheckpoint is ReadCheckpoint in one round trip, if the checkpoint has the path of expected.
func ReadExpectedCheckpoint(ctx context.Context, location blob.Location, expected Chain) (Checkpoint, error) {
	var names [len(checkpointPeriods)]string
	var checkpoints [len(names)]Checkpoint
	var readErrors [len(names)]error
	var reads sync.WaitGroup
	for depth := range names {
		names[depth] = formatCheckpointName(expected.ID, depth, expected.LatestTime)
		reads.Go(func() { checkpoints[depth], readErrors[depth] = ReadDocument[Checkpoint](ctx, location, names[depth]) })
	}
	reads.Wait()
	return followCheckpointPath(location, expected.ID, func(name string) (Checkpoint, error) {
		if depth := slices.Index(names[:], name); depth >= 0 {
			return checkpoints[depth], readErrors[depth]
		}
		return ReadDocument[Checkpoint](ctx, location, name)
	})
}

func followCheckpointPath(
	location blob.Location, chainID string, read func(name string) (Checkpoint, error),
) (checkpoint Checkpoint, err error) {
	for depth := 0; depth == 0 || (checkpoint.IsInPath && depth <= maxCheckpointDepth); depth++ {
		name := formatCheckpointName(chainID, depth, checkpoint.LatestTime)
		checkpoint, err = read(name)
		switch {
		case depth > 0 && errors.Is(err, blob.ErrNotFound):
			return Checkpoint{}, newDamageError(location, name, "%v", blob.ErrNotFound)
		case err != nil:
			return Checkpoint{}, err
		case checkpoint.ID != chainID:
			return Checkpoint{}, newDamageError(location, name, "it has the checkpoint of chain %q", checkpoint.ID)
		}
	}
	return checkpoint, nil
}
