package write

import (
	"github.com/beacon-ledger/lamina/internal/base/invariants"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file gives an item that several calls of a group change one head, and one change of each index
// entry. No reader sees the states between those calls, except in the stream.
//
// Invariant: attempt.deferredSize is at least the size that writeDeferredItems adds to the commit.

const (
	// maxDeferredSize bounds attempt.deferredSize, which then leaves room for maxGroupCommitSize.
	maxDeferredSize int = 4 << 20
	// An entry's key holds two keys, each of at most twice the item's size. Its change sets one such key
	// and a value, and clears another, which a store may count twice.
	maxEntrySizeFactor int = 3*2*2 + 1
	// entryOverheadSize exceeds what an entry has beside its attributes, for each of those sizes.
	entryOverheadSize int = 256
)

// deferral is an item's part of the deferred writes.
type deferral struct {
	// written, unless it is nil, is the state that the commit's head and entries have, which precedes current.
	written *record.Record
	// nextWritten is that for the call being evaluated.
	nextWritten *record.Record
	// deferredSize is the item's part of attempt.deferredSize.
	deferredSize int
}

// tryDeferChange reports whether the head and entries of state.next may be written after the group's last call.
// The first call defers nothing, so that it has all of a transaction's size.
func (a *attempt) tryDeferChange(state *itemState) (isDeferred bool) {
	before, after := &state.current, &state.next
	if state.useCount == 1 || a.commit.CallCount == 0 || state.add.Number != 0 || before.HasChunks() || after.HasChunks() {
		return false
	}
	itemSize := after.Item.EncodedSize()
	if state.written == nil {
		itemSize = max(itemSize, before.Item.EncodedSize())
	}
	entryCount := len(state.Table.Indexes) + 2 // The head and the entry for time to live.
	addedSize := max(0, entryCount*maxEntrySizeFactor*(itemSize+entryOverheadSize)-state.deferredSize)
	if a.deferredSize+addedSize > maxDeferredSize {
		return false
	}
	a.deferredSize += addedSize
	state.deferredSize += addedSize
	state.nextWritten, state.nextHeadIndex = state.written, state.headIndex
	if state.written == nil {
		state.nextWritten = new(*before)
	}
	return true
}

// writeDeferredItems follows the evaluation of the last call.
func (a *attempt) writeDeferredItems() {
	for i := range a.states {
		if state := &a.states[i]; state.written != nil {
			state.next, state.add = record.Record{Image: state.current.Image}, record.Add{}
			a.writeHeadAndEntries(state, state.written)
			a.acceptChange(state)
		}
	}
	if invariants.Enabled && a.deferredSize > 0 && a.measureCommit() > a.measuredSize+a.deferredSize {
		invariants.Failf("deferred writes take %d bytes, but their bound is %d", a.measureCommit()-a.measuredSize, a.deferredSize)
	}
}
