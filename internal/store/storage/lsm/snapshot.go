package lsm

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/storage/sstable"
	"github.com/beacon-ledger/lamina/internal/store/storage/writebuffer"
)

// Layer is a write buffer at one time. The zero Layer is empty.
type Layer struct {
	writebuffer.View
	// Cleared hides the rows of older layers and runs, but not those of this layer.
	Cleared spanset.Set
}

// Snapshot is an immutable state of the rows, valid while a reference to Runs is held.
type Snapshot struct {
	// Layers holds the buffer that receives writes, then the one that is being
	// flushed. Each overrides those after it, and Runs.
	Layers [2]Layer
	Runs   *RunSet
}

// GetValue returns the value of key, which is valid until the next use of reader.
func (s *Snapshot) GetValue(reader *sstable.Reader, key []byte) (value []byte, isPresent bool, err error) {
	for i := range s.Layers {
		if write, isFound := s.Layers[i].FindWrite(key); isFound {
			return write.Value, !write.IsClear, nil
		}
		if s.Layers[i].Cleared.ContainsKey(key) {
			return nil, false, nil
		}
	}
	tables, keyHash := make([]*sstable.Table, 0, 32), sstable.HashKey(key)
	for _, r := range slices.Backward(s.Runs.runs) {
		if table := r.Extents.findTable(key); table != nil {
			tables = append(tables, table)
		}
	}
	sstable.PrefetchFilters(tables, keyHash)
	for _, table := range tables {
		if entry, isFound, err := reader.FindEntry(table, key, keyHash); isFound || err != nil {
			return entry.Value, isFound && !entry.IsClear, err
		}
	}
	return nil, false, nil
}
