package stream

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// This file decides whether trimming can have deleted a record from a given time on.

const (
	// storeTimeMargin covers the second that store time may gain on real time, and wall time's tracking of the clock.
	storeTimeMargin = time.Second + kv.MaxClockOffset
	// maxResetReach bounds the times before a kv.ClockReset that a start is taken to mean.
	// One jump of the clocks by a year would otherwise refuse every start for a year.
	maxResetReach = 24 * time.Hour
)

// buildTrimMarker returns the value that replaces the rows up to horizon.
//
//	value = rowTrimMarker, [Unix milliseconds (uvarint) of a version at or after horizon]
func buildTrimMarker(ctx context.Context, transaction *kv.Transaction, horizon kv.Version) ([]byte, error) {
	marker := []byte{byte(rowTrimMarker)}
	newest, err := FindNewestCheckpoint(ctx, transaction)
	if horizon <= newest.ExpiredVersion && !newest.ExpiredWallTime.IsZero() {
		marker = binary.AppendUvarint(marker, uint64(newest.ExpiredWallTime.UnixMilli()+1))
	}
	return marker, err
}

// mayHaveTrimmed is false only if every record up to marker, a row of kind rowTrimMarker, had a time before timestamp.
func mayHaveTrimmed(ctx context.Context, transaction *kv.Transaction, marker kv.Row, timestamp time.Time) (bool, error) {
	earliestCommitTime := timestamp.Add(-maxChangeTimeLead)
	resets, err := metadata.ListClockResets(ctx, transaction)
	if err != nil {
		return true, err
	}
	var resetLength time.Duration
	for _, reset := range resets {
		if reach := time.UnixMicro(reset.PreviousTimeMicros).Sub(earliestCommitTime); reach >= 0 && reach <= maxResetReach {
			resetLength += time.Duration(reset.PreviousTimeMicros-reset.TimeMicros) * time.Microsecond
		}
	}
	unixMillis, _, err := decodeUvarint(marker.Value[1:])
	if err == nil && resetLength == 0 && int64(unixMillis) < earliestCommitTime.UnixMilli() {
		return false, nil
	}
	// A checkpoint bounds the time too, unless a restore has omitted it. A wall time that is ahead loses on store time.
	at := transaction.At
	age := min(getCurrentTime(at).Sub(earliestCommitTime), at.StoreTime) + min(resetLength, at.StoreTime)
	age += age/(kv.MaxWallTimeSlewDivisor-1) + storeTimeMargin
	incarnations, err := transaction.Store.ListIncarnations(ctx, at.Version)
	if err != nil {
		return true, err
	}
	earlier, err := FindCheckpoint(ctx, transaction, kv.SubtractRunningTime(at.StoreTime, age, incarnations))
	return earlier.Version < getKeyPosition(marker.Key).GetVersion(), err
}
