package table

import (
	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file decides when a call can use a large item's head without its chunks.

// skipUnusedChunks skips the chunks that a single call neither reads nor changes.
// A group loads them all, since its calls see each other's changes.
func (a *writeAttempt) skipUnusedChunks() {
	if len(a.calls) > 1 {
		return
	}
	call := a.calls[0]
	for i, state := range call.states {
		if !a.needsChunks(call.request, &call.request.Actions[i], state) {
			state.current.SkipChunks()
		}
	}
}

func (a *writeAttempt) needsChunks(request *WriteRequest, action *Action, state *itemState) bool {
	image, chunkSize := &state.current.Image, a.service.config.ChunkSize
	switch {
	case action.Kind == ActionPut, // It reuses unchanged chunks, and may change nothing.
		action.ReturnOldOnFailure, request.ReturnValues == ReturnAllOld, request.ReturnValues == ReturnAllNew,
		!index.CanSkipChunks(state.table, image, chunkSize),
		image.MayBeChunked(action.Condition.AttributeNames()...),
		image.MayBeChunked(action.Update.ReferencedNames()...):
		return true
	case action.Kind != ActionUpdate:
		return false
	}
	updated, err := action.Update.Apply(image.GetPartialItem())
	return err != nil || !chunkSize.KeepsChunks(state.table, updated)
}

// projectsOnlyHead reports whether projection selects nothing from the chunks of image.
func projectsOnlyHead(projection *expr.Projection, image *record.Image) bool {
	return projection != nil && !image.MayBeChunked(projection.AttributeNames()...)
}

// skipUnusedChunks skips the chunks that neither the filter nor the response needs.
func (p *pageReader) skipUnusedChunks(images []record.Image) {
	request := p.request
	for i := range images {
		image := &images[i]
		if !image.NeedsLoad() || image.MayBeChunked(request.Filter.AttributeNames()...) ||
			(p.index != nil && !index.CanSkipChunks(p.table, image, p.service.config.ChunkSize)) {
			continue
		}
		if request.Select == SelectCount || projectsOnlyHead(request.Projection, image) || !p.matchesFilter(image.GetPartialItem()) {
			image.SkipChunks()
		}
	}
}
