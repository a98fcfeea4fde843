package write

import (
	"github.com/beacon-ledger/lamina/internal/base/invariants"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// The groups of a queue are evaluated one at a time, which limits its rate. This file has the parts of a group's
// commit that it builds in parallel with other groups: new items before its evaluation, and stream records after it.
//
// Invariant: boundDeferredRecords is at least the size that completeCommit adds to the commit.

// maxCreatedSize bounds the bytes that prepareEvaluation builds, for which no admission ticket pays.
const maxCreatedSize int = 1 << 20

// createdItem is the head and the index entries of a put, which are valid if its item turns out not to exist.
type createdItem struct {
	mutations []kv.Mutation
	buckets   []record.IndexBucket
}

// deferredRecord is a stream.Change that owns its images.
type deferredRecord struct {
	table              *catalog.Table
	change             stream.Change
	oldImage, newImage record.Image
	// totalSize bounds the size of this record and of those before it.
	totalSize int
}

// prepareEvaluation follows the readRows of a group. It also allocates, since the garbage collector may delay that.
func (a *attempt) prepareEvaluation() {
	a.allocateCommit()
	var actionCount, putCount, mutationCount int
	for i := range a.calls {
		c := &a.calls[i]
		actionCount += len(c.states)
		for j, state := range c.states {
			if c.createsItem(j) {
				putCount, mutationCount = putCount+1, mutationCount+1+len(state.Table.Indexes)
			}
		}
	}
	a.deferredRecords = make([]deferredRecord, 0, actionCount)
	a.dependencies.allocateMaps(len(a.calls), len(a.states))

	items, mutations, size := make([]createdItem, 0, putCount), make([]kv.Mutation, 0, mutationCount), 0
	for i := range a.calls {
		c := &a.calls[i]
		for j, state := range c.states {
			newItem, start := c.request.Actions[j].Item, len(mutations)
			if size >= maxCreatedSize || !c.createsItem(j) || !a.writer.config.ChunkSize.FitsInHead(newItem) {
				continue
			}
			after := record.Record{Image: record.NewInlineImage(newItem)}
			mutations = a.appendHeadAndEntries(mutations, state, &record.Record{}, &after)
			items = append(items, createdItem{mutations[start:], after.Buckets})
			state.created = &items[len(items)-1]
			size += (&kv.CommitRequest{Mutations: mutations[start:]}).Size()
		}
	}
}

// createsItem reports whether an action is a put, and the group's only use, of an item that is not stored.
func (c *attemptCall) createsItem(actionIndex int) bool {
	state := c.states[actionIndex]
	return c.request.Actions[actionIndex].Kind == ActionPut && state.useCount == 1 && state.storedHead == nil && c.needsEvaluation()
}

// tryDeferRecord reports whether completeCommit will write the stream record of change.
// The first call defers nothing, so that it has all of a transaction's size.
func (a *attempt) tryDeferRecord(table *catalog.Table, change *stream.Change) (isDeferred bool) {
	if a.commit.CallCount == 0 || table.Stream == nil || change.Old.HasChunks() || change.New.HasChunks() {
		return false
	}
	a.deferredRecords = append(a.deferredRecords, deferredRecord{
		table: table, oldImage: *change.Old, newImage: *change.New, totalSize: a.boundDeferredRecords() + stream.BoundSize(change),
		change: stream.Change{
			PartitionHash: change.PartitionHash, Ordinal: change.Ordinal, Time: change.Time, IsExpiry: change.IsExpiry, Add: change.Add,
		},
	})
	return true
}

func (a *attempt) boundDeferredRecords() int {
	if len(a.deferredRecords) == 0 {
		return 0
	}
	return a.deferredRecords[len(a.deferredRecords)-1].totalSize
}

// completeCommit follows the evaluateRows of a group. It changes nothing that a later group reads.
func (a *attempt) completeCommit() {
	start := len(a.commit.Mutations)
	for i := range a.deferredRecords {
		deferred := &a.deferredRecords[i]
		deferred.change.Old, deferred.change.New = &deferred.oldImage, &deferred.newImage
		a.commit.Mutations = stream.AppendMutations(a.commit.Mutations, &a.arena, deferred.table, &deferred.change)
	}
	if invariants.Enabled {
		if size := (&kv.CommitRequest{Mutations: a.commit.Mutations[start:]}).Size(); size > a.boundDeferredRecords() {
			invariants.Failf("deferred stream records take %d bytes, but their bound is %d", size, a.boundDeferredRecords())
		}
	}
	a.deferredRecords = nil // The commit need not retain every state of its items.
	a.dependencies.linkItems(a)
	a.removeSupersededHeads()
}
