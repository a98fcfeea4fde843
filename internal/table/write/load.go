package write

import (
	"cmp"
	"context"

	"github.com/beacon-ledger/lamina/internal/table/outcome"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file decodes an attempt's items and reads their chunks. The admission ticket of its
// call or group pays for them. The bounds here limit the duration of a group, and the wait in a queue.

const (
	// maxGroupChunkSize is the size of chunks, loaded or evaluated, from which a group takes no further call.
	maxGroupChunkSize = 8 << 20
	// maxQueueChunkSize bounds the chunks that are evaluated before a call that evaluates more, and so the wait of every call.
	maxQueueChunkSize = 4 * maxGroupChunkSize
)

// loadItems reads the chunks of each decoded item that will be evaluated. It removes the calls
// that do not fit from a.calls, and throttles those that would wait too long.
func (a *attempt) loadItems(ctx context.Context) error {
	a.markSharedChunks()
	var unloaded []*record.Image
	var callCount, loadedSize, evaluatedSize int
	for i := range a.calls {
		c := &a.calls[i]
		if max(loadedSize, evaluatedSize) < maxGroupChunkSize {
			callCount++
		}
		if !c.needsEvaluation() {
			continue
		}
		size := c.measureEvaluatedChunks()
		if size > 0 && evaluatedSize >= maxQueueChunkSize && !c.isInDoubt() {
			c.applyEvent(outcome.Stop, errQueueFull)
			continue
		}
		evaluatedSize += size
		for j, state := range c.states {
			image := &state.current.Image
			switch {
			case i >= callCount || state.isLoading || !image.NeedsLoad():
			case !state.needsSharedChunks && !a.needsChunks(c, j):
				image.SkipChunks()
			default:
				unloaded, state.isLoading = append(unloaded, image), true
				loadedSize += image.GetChunkedSize()
			}
		}
	}
	a.calls = a.calls[:callCount]
	if err := record.ReadChunks(ctx, a.writer.store, a.at.Version, unloaded...); err != nil {
		return err
	}
	if err := a.admitAttributes(ctx, loadedSize); err != nil {
		return err
	}
	for i := 0; i < len(a.calls) && len(unloaded) > 0; i++ {
		if c := &a.calls[i]; c.needsEvaluation() {
			for _, state := range c.states {
				if err := cmp.Or(checkContext(ctx), record.DecodeChunks(&state.current.Image)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (c *attemptCall) measureEvaluatedChunks() (size int) {
	for i, state := range c.states {
		if c.evaluatesChunks(i) {
			size += state.current.GetChunkedSize()
		}
	}
	return size
}

// decodeItems decodes the heads that c needs, and ends c if one is corrupt.
func (a *attempt) decodeItems(c *attemptCall) {
	for _, state := range c.states {
		if !c.needsEvaluation() || state.isDecoded {
			continue
		}
		var err error
		state.current, err = record.Decode(state.Table, state.Key, a.dependencies.getHead(state))
		state.isDecoded = err == nil
		if err != nil {
			c.applyEvent(outcome.Stop, err)
		}
	}
}
