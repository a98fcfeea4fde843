package write

import (
	"github.com/beacon-ledger/lamina/internal/table/index"
)

// This file decides when a call can use a large item's head without its chunks.

// evaluatesChunks reports whether the call may compare, copy or change the attributes in the chunks of an action's item.
func (c *attemptCall) evaluatesChunks(actionIndex int) bool {
	action, image := &c.request.Actions[actionIndex], &c.states[actionIndex].current.Image
	return action.Kind == ActionPut || // It reuses unchanged chunks, and may change nothing.
		image.MayBeChunked(action.Condition.AttributeNames()...) || image.MayBeChunked(action.Update.ReferencedNames()...) ||
		image.MayBeChunked(c.getSourceNames(actionIndex)...)
}

func (a *attempt) needsChunks(c *attemptCall, actionIndex int) bool {
	request, action, state := c.request, &c.request.Actions[actionIndex], c.states[actionIndex]
	image, chunkSize := &state.current.Image, a.writer.config.ChunkSize
	switch {
	case c.evaluatesChunks(actionIndex),
		action.ReturnOldOnFailure, request.ReturnValues == ReturnAllOld, request.ReturnValues == ReturnAllNew,
		action.Kind != ActionConditionCheck && chunkSize.IsFragmented(image), // A change compacts it.
		!index.CanSkipChunks(state.Table, image, chunkSize):
		return true
	case action.Kind != ActionUpdate:
		return false
	}
	updated, err := action.Update.Apply(image.GetPartialItem())
	return err != nil || !chunkSize.KeepsChunks(state.Table, updated)
}

// markSharedChunks sets needsSharedChunks. Calls that share an item see each other's changes,
// so needsChunks, which examines the stored item, holds for them only if none can change it.
func (a *attempt) markSharedChunks() {
	for i := range a.calls {
		c := &a.calls[i]
		for j, state := range c.states {
			if action := &c.request.Actions[j]; state.useCount > 1 && !state.needsSharedChunks && c.needsEvaluation() && state.current.NeedsLoad() {
				state.needsSharedChunks = action.Kind != ActionConditionCheck || a.needsChunks(c, j)
			}
		}
	}
}
