package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// defaultMaxMergeWidth layers take up to 200 MB in a merge, if all are long.
const defaultMaxMergeWidth = 96

// View is the rows of a backup at one time. It is safe for concurrent use.
type View struct {
	Location blob.Location
	// IgnoresRangeClears shows the rows that only a range clear deleted, such as those of a dropped table.
	IgnoresRangeClears bool

	// Scratch holds a scan's temporary files, under ScratchPrefix, if it reads more than MaxMergeWidth log files.
	Scratch       blob.Location
	ScratchPrefix string
	// MaxMergeWidth bounds the layers of one merge, and so its memory. 0 selects the default.
	MaxMergeWidth int

	// point is nil unless other files may replace those of plan.
	point   *Point
	plan    atomic.Pointer[plan]
	indexes indexCache
	// startTime and endTime are as in selection.
	startTime, endTime Second
}

// Scan calls visit with each row of keyRange in key order. visit may keep the row.
// Scan verifies each block before it passes on any of its rows.
func (v *View) Scan(ctx context.Context, keyRange kv.Range, visit func(key, value []byte) error) error {
	return v.ScanSince(ctx, keyRange, 0, visit)
}

// ScanSince is Scan, but may omit the rows that were last set before minVersion.
func (v *View) ScanSince(ctx context.Context, keyRange kv.Range, minVersion kv.Version, visit func(key, value []byte) error) error {
	var lastKey []byte
	return v.readFiles(ctx, func(files *plan) error {
		if lastKey != nil {
			keyRange.Begin = kv.KeyAfter(lastKey)
		}
		return v.scanPlan(ctx, files.selectChanges(minVersion), keyRange, func(newest entry) error {
			if newest.kind == kindClear {
				return nil
			}
			lastKey = newest.key
			return visit(newest.key, newest.value)
		})
	})
}

// scanPlan is an external merge sort: groups of log files are first merged into
// temporary layers, and groups of those, until one merge can take them all.
func (v *View) scanPlan(ctx context.Context, files *plan, keyRange kv.Range, emit func(entry) error) (err error) {
	if keyRange.IsEmpty() {
		return nil
	}
	width, layers := cmp.Or(v.MaxMergeWidth, defaultMaxMergeWidth), listLogLayers(v.Location, files.logs)
	if len(layers) > width {
		prefix := v.ScratchPrefix + rand.Text() + "/"
		defer func() { err = errors.Join(err, blob.DeleteAll(context.WithoutCancel(ctx), v.Scratch, prefix)) }()
		for len(layers) > width {
			groups := slices.Collect(slices.Chunk(layers, width))
			layers = make([]layer, len(groups))
			// The newest files are read first, since a running backup soon replaces them.
			for i, group := range slices.Backward(groups) {
				layers[i], err = v.writeScratchLayer(ctx, group, keyRange, prefix)
				if err != nil {
					return err
				}
			}
		}
	}
	base := layer{location: v.Location, files: files.base}
	_, err = v.emitNewestEntries(ctx, append([]layer{base}, layers...), keyRange, emit)
	return err
}

// writeScratchLayer returns one layer in v.Scratch that has the effect of layers.
func (v *View) writeScratchLayer(ctx context.Context, layers []layer, keyRange kv.Range, prefix string) (result layer, err error) {
	result.location = v.Scratch
	writer := NewWriter(v.Scratch, prefix)
	flush := func() error {
		files, err := writer.Flush(ctx)
		result.files = append(result.files, files...)
		return err
	}
	clears, err := v.emitNewestEntries(ctx, layers, keyRange, func(newest entry) error {
		newest.second = 0
		writer.encoder.addEntry(newest)
		if writer.IsFull() {
			return flush()
		}
		return nil
	})
	for _, cleared := range clears {
		result.clears = append(result.clears, rangeClear{Range: cleared.Range})
	}
	if err == nil {
		err = flush()
	}
	return result, err
}

// emitNewestEntries emits the newest entry of each key, as kindSet or kindClear, unless a
// range clear has deleted it. layers are oldest first. It returns their range clears.
func (v *View) emitNewestEntries(ctx context.Context, layers []layer, keyRange kv.Range, emit func(entry) error) ([]rangeClear, error) {
	var previousKey []byte
	return mergeLayers(ctx, layers, &v.indexes, selection{keyRange, v.startTime, v.endTime}, func(next entry, rank int64, sweep *clearSweep) error {
		if bytes.Equal(next.key, previousKey) {
			return nil
		}
		previousKey = next.key
		if !v.IgnoresRangeClears && (next.kind == kindSetThenRangeClear || sweep.isCleared(next.key, rank)) {
			return nil
		}
		if next.kind == kindSetThenRangeClear {
			next.kind = kindSet
		}
		return emit(next)
	})
}
