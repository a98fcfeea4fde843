package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/storage/writebuffer"
)

const (
	// A write buffer is drained at 1 / buffersPerMemtable of a memtable's size,
	// or at maxClearedSpans, each of which slows the next range clear.
	buffersPerMemtable = 8
	maxClearedSpans    = 1024
)

// drainer collects writes in a buffer and moves them to Pebble in the background,
// as one sorted batch. Adjacent keys then share most of their path through the
// memtable's skiplist, and no read waits for those inserts.
type drainer struct {
	active  *writebuffer.Buffer
	cleared spanset.Set
	// frozen is empty unless a drain is in progress. base does not include it.
	frozen layer
	base   *baseSnapshot
	// finished is not nil during a drain.
	finished chan drainResult
	// batch keeps its memory between drains.
	batch *pebble.Batch
}

type drainResult struct {
	flushed <-chan struct{} // nil if the drain started no flush
	err     error
}

func newEmptyLayer() layer { return layer{View: new(writebuffer.Buffer).NewView()} }

func newDrainer(database *engine) drainer {
	retainedBytes := 2 * int(database.memtableBytes) / buffersPerMemtable
	return drainer{
		active: &writebuffer.Buffer{}, frozen: newEmptyLayer(), base: newBaseSnapshot(database),
		batch: database.NewBatch(pebble.WithMaxRetainedSizeBytes(retainedBytes)),
	}
}

func (d *drainer) addMutations(mutations []kv.Mutation) {
	d.active.AddMutations(mutations)
	var cleared []kv.Range
	for i := range mutations {
		if mutations[i].Kind == kv.KindClearRange {
			cleared = append(cleared, kv.Range{Begin: mutations[i].Key, End: mutations[i].Value})
		}
	}
	if len(cleared) > 0 {
		d.cleared = d.cleared.AddRanges(cleared)
	}
}

// acquireRows returns the newest state, with a reference to its base.
func (d *drainer) acquireRows() rowSet {
	d.base.referenceCount.Add(1)
	return rowSet{[layerCount]layer{{d.active.NewView(), d.cleared}, d.frozen}, d.base}
}

func (a *applier) startDrainIfFull() error {
	if d := &a.drainer; d.active.GetSize() < int(a.database.memtableBytes)/buffersPerMemtable && len(d.cleared) < maxClearedSpans {
		return nil
	}
	return a.startDrain(false)
}

// startDrain waits for the previous drain, and starts to write the buffered rows
// and the applied state atomically. With shouldFlush, a flush follows.
func (a *applier) startDrain(shouldFlush bool) error {
	if err := a.waitForDrain(); err != nil {
		return err
	}
	d, state := &a.drainer, a.stateBatch
	frozen, finished := layer{d.active.NewView(), d.cleared}, make(chan drainResult, 1)
	d.active, d.cleared, d.frozen, d.finished = &writebuffer.Buffer{}, nil, frozen, finished
	a.writeVersion(state)
	a.stateBatch = a.database.NewBatch()
	a.workers.Go(func() {
		result := drainResult{err: commitLayer(d.batch, frozen, state)}
		if result.err == nil && shouldFlush {
			result.flushed, result.err = a.database.AsyncFlush()
		}
		finished <- result
	})
	return nil
}

// commitLayer writes source and state through batch, and closes state.
func commitLayer(batch *pebble.Batch, source layer, state *pebble.Batch) error {
	defer batch.Reset()
	for _, span := range source.cleared {
		if len(span.Begin) == 0 { // Pebble can take an empty start key for nil, and then drops the tombstone
			span.Begin = kv.KeyAfter(nil)
		}
		_ = batch.DeleteRange(span.Begin, span.End, nil) // only an indexed batch can fail
	}
	for cursor := source.NewCursor(kv.Range{End: kv.MaxKey}, false); cursor.IsValid; cursor.Advance() {
		if !cursor.IsClear {
			_ = batch.Set(cursor.Key, cursor.Value, nil)
		} else if !source.cleared.ContainsKey(cursor.Key) {
			_ = batch.Delete(cursor.Key, nil)
		}
	}
	if err := errors.Join(batch.Apply(state, nil), state.Close()); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

func (a *applier) waitForDrain() error {
	if a.drainer.finished == nil {
		return nil
	}
	return a.finishDrain(<-a.drainer.finished)
}

func (a *applier) finishDrain(result drainResult) error {
	d := &a.drainer
	if d.finished = nil; result.err != nil {
		return result.err
	}
	if result.flushed != nil {
		a.flusher.finished = result.flushed
	}
	a.flusher.uncheckedBytes += uint64(d.frozen.GetSize())
	d.base.releaseReference()
	d.frozen, d.base, a.isSnapshotStale = newEmptyLayer(), newBaseSnapshot(a.database), true
	return nil
}
