// Package lsm is a size-tiered log-structured merge tree.
//
// It has no write-ahead log and no versions in its keys. The caller collects writes
// in a Layer, and a flush stores that layer and the caller's own state atomically,
// as a new sorted run. A Snapshot combines layers with a RunSet, which is immutable
// and keeps its files until it is released.
//
// A run is a list of extents, each a key range of a table file. A range clear cuts
// the older extents when it is flushed, so there are no range tombstones. A
// compaction writes one table at a time and cuts that table's keys from its inputs,
// so it needs little free space and continues after a restart.
package lsm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/storage/sstable"
)

var (
	// ErrCorrupt marks a missing or damaged file.
	ErrCorrupt = sstable.ErrCorrupt
	// ErrUnknownFormat means that another release has written the directory.
	ErrUnknownFormat = errors.New("unknown storage format")
	// ErrCommitFailed means that the tree accepts no change until it is opened again.
	ErrCommitFailed = errors.New("updating the manifest")
)

// Options describes a tree.
type Options struct {
	FS         vfs.FS
	Directory  string
	CacheBytes int64
	// GetTableSize returns the size at which the next table file ends.
	GetTableSize func() int64
	// OnBackgroundError receives each failure of a compaction, which is retried, or of a file's deletion.
	OnBackgroundError func(error)
}

// Tree is an open directory. It is safe for concurrent use, but flushes must not overlap.
type Tree struct {
	// FlushedBytes and CompactedBytes count the bytes of the tables written since Open.
	FlushedBytes, CompactedBytes atomic.Int64
	// DiskBytes is the size of all table files.
	DiskBytes atomic.Int64
	// IsCompactionFailing means that the last compaction step failed.
	IsCompactionFailing atomic.Bool

	options         Options
	cache           *sstable.Cache
	lastTableNumber atomic.Uint32
	stopCompactions context.CancelFunc
	compactor       sync.WaitGroup
	deletions       sync.WaitGroup
	// flushed wakes the compactor.
	flushed chan struct{}

	// commitLock is held across I/O, so it is a channel. It guards the next three fields.
	commitLock chan struct{}
	state      []byte
	// clearedDuringStep holds the range clears flushed since the compactor acquired its runs.
	clearedDuringStep spanset.Set
	// commitError is the failure that left the manifest unknown. No commit follows it.
	commitError error

	mu      sync.Mutex
	current *RunSet // changed under commitLock too
}

// Open opens or creates a tree. It returns the state of the last flush, or nil.
func Open(options Options) (*Tree, []byte, error) {
	t := &Tree{options: options, cache: sstable.NewCache(options.CacheBytes), flushed: make(chan struct{}, 1), commitLock: make(chan struct{}, 1)}
	runs, err := t.loadRuns()
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.current, t.stopCompactions = t.newRunSet(runs), cancel
	state := t.state
	t.compactor.Go(func() { t.runCompactions(ctx) })
	return t, state, nil
}

// Close must follow the last flush and the release of every RunSet.
func (t *Tree) Close() (err error) {
	t.stopCompactions()
	t.compactor.Wait()
	t.deletions.Wait()
	for _, file := range t.current.tables {
		err = errors.Join(err, file.Close())
	}
	return err
}

// AcquireRuns returns a reference to the current runs.
func (t *Tree) AcquireRuns() *RunSet {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.current.AddReference()
	return t.current
}

// Flush makes source and state durable. After an error, a restart finds both or neither.
func (t *Tree) Flush(source Layer, state []byte) error {
	base := t.AcquireRuns()
	defer base.ReleaseReference()
	builder := tableBuilder{tree: t, older: base.runs, category: vfs.WriteCategoryUnspecified, writtenBytes: &t.FlushedBytes}
	builder.startInput([]Layer{source}, nil, allKeys)
	var added run
	for !builder.isFinished {
		output, err := builder.writeTable(context.Background())
		if err != nil {
			t.releaseTables(added.Extents.listTables())
			return err
		}
		added.Extents = append(added.Extents, output...)
	}
	err := t.commitRuns(added.Extents, func(runs []run) (_ []run, err error) {
		t.state, t.clearedDuringStep = state, t.clearedDuringStep.AddRanges(source.Cleared)
		for i := 0; i < len(runs) && err == nil; i++ {
			runs[i].Extents, err = runs[i].Extents.subtractSpans(source.Cleared)
		}
		if len(added.Extents) > 0 {
			runs = append(runs, added)
		}
		return runs, err
	})
	select {
	case t.flushed <- struct{}{}:
	default:
	}
	return err
}

// commitRuns makes the result of edit durable and current. edit receives a copy of
// the current runs. written holds the new tables, whose references pass to this call.
func (t *Tree) commitRuns(written extentList, edit func([]run) ([]run, error)) error {
	t.commitLock <- struct{}{}
	defer func() { <-t.commitLock }()
	var runs []run
	if t.commitError == nil {
		runs, t.commitError = edit(slices.Clone(t.current.runs))
	}
	if t.commitError == nil {
		t.commitError = t.writeManifest(runs, len(written) > 0)
	}
	if t.commitError != nil {
		for i := range written {
			_ = written[i].table.Close() // the manifest may name the file, so only Open may delete it
		}
		return fmt.Errorf("%w: %w", ErrCommitFailed, t.commitError)
	}
	previous, next := t.current, t.newRunSet(runs)
	t.mu.Lock()
	t.current = next
	t.mu.Unlock()
	previous.ReleaseReference()
	t.releaseTables(written.listTables())
	return nil
}
