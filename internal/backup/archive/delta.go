package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Delta collects consecutive mutations for one log file. Its zero value is empty.
type Delta struct {
	// An entry's rank is its index. A clear's is the count of the entries before it.
	entries   []entry
	clears    []rankedClear
	byteCount int
}

// AddMutation adds a set, a clear or a range clear, and keeps its key and value.
func (d *Delta) AddMutation(mutation *kv.Mutation) {
	d.byteCount += len(mutation.Key) + len(mutation.Value)
	switch mutation.Kind {
	case kv.KindClearRange:
		d.clears = append(d.clears, rankedClear{kv.Range{Begin: mutation.Key, End: mutation.Value}, int64(len(d.entries))})
	case kv.KindClear:
		d.entries = append(d.entries, entry{kind: kindClear, key: mutation.Key})
	default:
		d.entries = append(d.entries, entry{kind: kindSet, key: mutation.Key, value: mutation.Value})
	}
}

// GetByteCount returns the size of the keys and values that were added.
func (d *Delta) GetByteCount() int { return d.byteCount }

// sortKey orders entries without following a pointer, unless their first 8 bytes are equal.
type sortKey struct {
	prefix uint64
	rank   int
}

// Write stores the last change of each key, and returns the size of the file.
func (d *Delta) Write(ctx context.Context, location blob.Location, file LogFile) (size int64, err error) {
	order := make([]sortKey, len(d.entries))
	for rank := range d.entries {
		var prefix [8]byte
		copy(prefix[:], d.entries[rank].key)
		order[rank] = sortKey{binary.BigEndian.Uint64(prefix[:]), rank}
	}
	slices.SortFunc(order, func(a, b sortKey) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Or(bytes.Compare(d.entries[a.rank].key, d.entries[b.rank].key), b.rank-a.rank)
	})
	encoder, sweep := fileEncoder{content: make([]byte, 0, d.byteCount/3)}, newClearSweep(d.clears)
	for _, sorted := range order {
		newest := d.entries[sorted.rank]
		if bytes.Equal(newest.key, encoder.lastKey) {
			continue
		}
		if newest.kind == kindSet && sweep.isCleared(newest.key, int64(sorted.rank)) {
			newest.kind = kindSetThenRangeClear
		}
		encoder.addEntry(newest)
	}
	clears := make([]rangeClear, len(d.clears))
	for i := range clears {
		clears[i].Range = d.clears[i].Range
	}
	content := encoder.finish(file.FormatName(), clears)
	return int64(len(content)), location.Write(ctx, file.FormatName(), content)
}
