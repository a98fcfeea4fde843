package capture

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// This file keeps the version of each saved second in the store, for callers that must not depend on the location.

// boundaryExpirySeconds is the step in which boundaries expire, which bounds the range clears.
const boundaryExpirySeconds = 3600

// boundary says that the state at each second from FirstSecond to the one in its key is that of Version.
// Stored format: its JSON.
type boundary struct {
	FirstSecond archive.Second `json:"f"`
	Version     kv.Version     `json:"v"`
}

func buildBoundaryKey(second archive.Second) []byte {
	return keys.BackupBoundary(int64(max(second, 0)))
}

func getBoundariesFrom(second archive.Second) kv.Range {
	return kv.Range{Begin: buildBoundaryKey(second), End: kv.PrefixRange(keys.BackupBoundaryPrefix()).End}
}

// writeBoundaries covers the seconds after those of saved, up to endTime. records follow its cursor and precede endTime.
func writeBoundaries(transaction *kv.Transaction, saved *State, records []kv.OrderRecordHeader, endTime archive.Second) error {
	next := boundary{FirstSecond: saved.Chain.LatestTime + 1, Version: saved.Cursor}
	for _, record := range records {
		if second := archive.GetSecond(record.WallTime); second >= next.FirstSecond {
			if err := metadata.WriteValue(transaction, buildBoundaryKey(second), next); err != nil {
				return err
			}
			next.FirstSecond = second + 1
		}
		next.Version = record.Version
	}
	return metadata.WriteValue(transaction, buildBoundaryKey(endTime), next)
}

// clearFutureBoundaries deletes the seconds after now, which exist only if an earlier chain's clock was ahead.
func clearFutureBoundaries(transaction *kv.Transaction, now archive.Second) {
	transaction.Write(kv.ClearRange(getBoundariesFrom(now + 1)))
}

// expireBoundaries follows a change of the horizon from previous.
func expireBoundaries(transaction *kv.Transaction, previous, horizon archive.Second) {
	if horizon/boundaryExpirySeconds > previous/boundaryExpirySeconds {
		transaction.Write(kv.ClearRange(kv.Range{Begin: keys.BackupBoundaryPrefix(), End: buildBoundaryKey(horizon)}))
	}
}

// ReadBoundary returns the version whose state is the backup's state at second. It returns 0 if that
// second is not saved, has expired, or was saved by a release before 0.4.0.
func ReadBoundary(ctx context.Context, transaction *kv.Transaction, second archive.Second) (kv.Version, error) {
	read := kv.RangeRead{Range: getBoundariesFrom(second), RowLimit: 1}
	found, err := metadata.ReadValues[boundary](ctx, transaction, read)
	if len(found) == 0 || found[0].FirstSecond > second {
		return 0, err
	}
	return found[0].Version, nil
}
