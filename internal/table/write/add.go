package write

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/consumed"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file submits additive updates as kv.Adds, which do not conflict with each other.
//
// Invariant: results, images and errors equal those of serial execution. An add
// may commit on an item that differs from the one it read in its counters, within
// their bounds, and in its constants. So nothing that the call returns or writes
// may depend on those, except the head and the stream record, whose trailers the
// store corrects. Every other update takes the ordinary path.

// maxAddConstantsSize bounds what one add puts in an order record.
const maxAddConstantsSize = 256

// allowsAdd reports whether the request and the descriptor allow an action to be an add.
func (c *call) allowsAdd(actionIndex int) bool {
	request, table := c.request, c.targets[actionIndex].Table
	update := request.Actions[actionIndex].Update
	if request.ReturnValues != ReturnNone || request.ReturnCapacity != consumed.DetailNone || !update.IsAdditive() {
		return false
	}
	for _, name := range update.AttributeNames() {
		if table.TimeToLive != nil && table.TimeToLive.AttributeName == name {
			return false
		}
		for _, index := range table.Indexes {
			if index.Projection == catalog.ProjectAll || index.KeySchema.Contains(name) || slices.Contains(index.NonKeyAttributes, name) {
				return false
			}
		}
	}
	return true
}

// planAdds follows evaluateActions. A group submits no adds, since its calls read
// each other's writes, but still learns which calls could not be adds.
func (a *attempt) planAdds(c *attemptCall, hasFailed bool) {
	if !a.writer.capabilities.Adds {
		return
	}
	for i, state := range c.states {
		if !c.allowsAdd(i) {
			continue
		}
		if add, ok := a.buildAdd(state, &c.request.Actions[i], hasFailed); !ok {
			// A missing item says nothing about later calls.
			if state.current.Exists() && !slices.Contains(c.refusedAddHashes, state.KeyHash) {
				c.refusedAddHashes = append(c.refusedAddHashes, state.KeyHash)
			}
		} else if a.chain == nil {
			a.writer.metrics.adds.Inc()
			a.commit.Adds = append(slices.Grow(a.commit.Adds, len(c.states)-i), add)
			state.addNumber, state.trailer = uint8(len(a.commit.Adds)), a.arena.Retain(record.AppendTrailer(a.arena.Reserve(0), add.Shape))
		}
	}
}

// buildAdd returns false if the stored item rules out an add. The add of a failed
// call has no deltas, and only shows that this action's outcome still holds.
func (a *attempt) buildAdd(state *itemState, action *Action, hasFailed bool) (add kv.Add, ok bool) {
	old, updated := state.current.Item, state.next.Item
	if hasFailed {
		var err error
		if updated, err = action.Update.Apply(old); err != nil || (action.ReturnOldOnFailure && !action.Condition.Matches(old)) {
			return add, false
		}
	}
	// With no new attribute, every add of one shape means the same attributes by an index.
	if len(updated) != len(old) || len(old) > record.MaxShapeAttributes || state.current.HasChunks() || !a.writer.config.ChunkSize.FitsInHead(updated) {
		return add, false
	}
	var shapeBuffer [8]byte
	shape, constants := shapeBuffer[:0], a.arena.Reserve(0)
	for i, name := range action.Update.AttributeNames() {
		index, isCounter := old.Index(name), action.Update.IsCounter(i)
		if shape = record.AppendShapeEntry(shape, index, isCounter); isCounter {
			var counter kv.Counter
			counter, ok = buildCounter(action, old[index], updated[index].Value, hasFailed)
			add.Counters = append(add.Counters, counter)
		} else {
			constants = item.AppendValue(constants, updated[index].Value)
			ok = len(constants) <= maxAddConstantsSize && !slices.Contains(action.Condition.AttributeNames(), name)
		}
		if !ok {
			return add, false
		}
	}
	add.ReadIndex, add.Constants = state.readIndex, a.arena.Retain(constants)
	add.Shape = a.arena.Retain(append(a.arena.Reserve(len(shape)), shape...))
	// With no delta, whether the update changes the item would depend on the constants.
	return add, hasFailed || add.IsWrite()
}

func buildCounter(action *Action, old item.Attribute, updated item.Value, hasFailed bool) (counter kv.Counter, ok bool) {
	oldValue, isOldValid := old.Value.ToFixedPoint()
	newValue, isNewValid := updated.ToFixedPoint()
	if hasFailed {
		newValue = oldValue
	}
	if !isOldValid || !isNewValid || max(oldValue, -oldValue, newValue, -newValue) > item.MaxFixedPoint {
		return counter, false
	}
	counter.Value, counter.Delta = oldValue, newValue-oldValue
	counter.Min, counter.Max, ok = action.Condition.FindBounds(old.Name, oldValue)
	return counter, ok && counter.Min < counter.Max
}
