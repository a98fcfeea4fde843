package write

import (
	"github.com/beacon-ledger/lamina/internal/table/index"
)

// This file decides when a call can use a large item's head without its chunks.

// skipUnusedChunks skips the chunks that a single call neither reads nor changes.
// A group loads them all, since its calls see each other's changes.
func (a *attempt) skipUnusedChunks() {
	if a.dependencies != nil {
		return
	}
	c := &a.calls[0]
	for i, state := range c.states {
		if !a.needsChunks(c.request, &c.request.Actions[i], state) {
			state.current.SkipChunks()
		}
	}
}

func (a *attempt) needsChunks(request *Request, action *Action, state *itemState) bool {
	image, chunkSize := &state.current.Image, a.writer.config.ChunkSize
	switch {
	case action.Kind == ActionPut, // It reuses unchanged chunks, and may change nothing.
		action.ReturnOldOnFailure, request.ReturnValues == ReturnAllOld, request.ReturnValues == ReturnAllNew,
		chunkSize.IsFragmented(image),
		!index.CanSkipChunks(state.Table, image, chunkSize),
		image.MayBeChunked(action.Condition.AttributeNames()...),
		image.MayBeChunked(action.Update.ReferencedNames()...):
		return true
	case action.Kind != ActionUpdate:
		return false
	}
	updated, err := action.Update.Apply(image.GetPartialItem())
	return err != nil || !chunkSize.KeepsChunks(state.Table, updated)
}
