package stream

import (
	"context"
	"math"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// Checkpoint is the version at a store time. Trimming stores one in each run, and its horizon is an older one.
// Stored format: its JSON.
type Checkpoint struct {
	StoreTime time.Duration
	Version   kv.Version
	// ExpiredVersion was older than the stream retention at StoreTime. The next run trims no further,
	// so a feed that starts after it has at least one interval between runs to move on.
	ExpiredVersion kv.Version `json:",omitempty"`
	// WallTime is the time of Version, and ExpiredWallTime that of ExpiredVersion. Earlier releases left them zero.
	WallTime        time.Time `json:",omitzero"`
	ExpiredWallTime time.Time `json:",omitzero"`
}

// NewCheckpoint returns the checkpoint of a run at the given version. expired is older than the stream retention.
func NewCheckpoint(at kv.ReadVersion, expired Checkpoint) Checkpoint {
	return Checkpoint{at.StoreTime, at.Version, expired.Version, getCurrentTime(at).UTC(), expired.WallTime}
}

// FindNewestCheckpoint returns the checkpoint of the last run, or the zero one.
func FindNewestCheckpoint(ctx context.Context, transaction *kv.Transaction) (Checkpoint, error) {
	return FindCheckpoint(ctx, transaction, math.MaxInt64)
}

// FindCheckpoint returns the newest checkpoint before storeTime, or the zero one.
func FindCheckpoint(ctx context.Context, transaction *kv.Transaction, storeTime time.Duration) (Checkpoint, error) {
	if storeTime <= 0 {
		return Checkpoint{}, nil
	}
	earlier := kv.Range{Begin: keys.Checkpoint(0), End: keys.Checkpoint(storeTime)}
	read := kv.RangeRead{Range: earlier, RowLimit: 1, Reverse: true}
	found, err := metadata.ReadValues[Checkpoint](ctx, transaction, read)
	if len(found) == 0 {
		return Checkpoint{}, err
	}
	return *found[0], nil
}
