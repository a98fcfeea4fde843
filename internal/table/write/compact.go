package write

import (
	"context"
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/expiry"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file rewrites the fragmented items that releases 0.1.0 and 0.2.0 could store. That usually is
// part of their next change. A call that does not fit with it first compacts them in separate
// commits. Those change no attribute, so they have no stream record and no token.

const (
	// maxFragmentedChunkCount bounds the chunks of the fragmented items that a call reads to change them.
	// It might not read more before its deadline, so it first compacts some, without being evaluated.
	maxFragmentedChunkCount int = 150_000
	// maxCompactionChunkCount is the count of chunks from which such a compaction takes no further item.
	maxCompactionChunkCount int = 30_000
)

// compactBeforeLoad removes the calls above maxFragmentedChunkCount from a.calls, and makes
// one compaction for the first of them. The other calls of a group go on in this attempt.
func (a *attempt) compactBeforeLoad(ctx context.Context) {
	hasCompacted := false
	for i := 0; i < len(a.calls); {
		c := &a.calls[i]
		states, chunkCount := a.listFragmentedItems(c)
		if chunkCount <= maxFragmentedChunkCount {
			i++
			continue
		}
		if !hasCompacted {
			a.compactFirstItems(ctx, c, states)
			hasCompacted = true
		}
		a.calls = slices.Delete(a.calls, i, i+1)
	}
}

// listFragmentedItems returns the fragmented items that c may change, and their total count of chunks.
func (a *attempt) listFragmentedItems(c *attemptCall) (states []*itemState, chunkCount int) {
	for i, state := range c.states {
		if c.needsEvaluation() && c.request.Actions[i].Kind != ActionConditionCheck && a.isFragmented(state) {
			states, chunkCount = append(states, state), chunkCount+state.current.GetChunkCount()
		}
	}
	return states, chunkCount
}

// compactFirstItems loads and compacts a bounded prefix of states, which are items of c.
func (a *attempt) compactFirstItems(ctx context.Context, c *attemptCall, states []*itemState) {
	var images []*record.Image
	for chunkCount, size := 0, 0; len(images) < len(states) && chunkCount < maxCompactionChunkCount && size < maxGroupChunkSize; {
		image := &states[len(images)].current.Image
		images, chunkCount, size = append(images, image), chunkCount+image.GetChunkCount(), size+image.GetChunkedSize()
	}
	if err := a.writer.loadImages(ctx, a.at.Version, images); err != nil {
		c.applyAttemptError(a.translateTimeout(ctx, err))
		return
	}
	c.compaction = a.buildCompaction(states[:len(images)])
	a.sendCompaction(ctx, c)
}

func (a *attempt) isFragmented(state *itemState) bool {
	return a.writer.config.ChunkSize.IsFragmented(&state.current.Image)
}

// changesFragmentedItem follows evaluateActions.
func (a *attempt) changesFragmentedItem(state *itemState) bool {
	return a.isFragmented(state) && !state.next.Item.Equal(state.current.Item)
}

// compactChunks returns state.current with new chunks, and appends the mutations that replace the old ones.
func (a *attempt) compactChunks(mutations []kv.Mutation, state *itemState) (*record.Record, []kv.Mutation) {
	compacted := &record.Record{Buckets: state.current.Buckets}
	compacted.Image, mutations = a.writer.config.ChunkSize.BuildImage(mutations, state.Table, state.Key, &record.Image{}, state.current.Item)
	return compacted, record.AppendDroppedChunks(mutations, state.Table.ID, &state.current.Image, &compacted.Image, a.at.StoreTime, &a.droppedEntryCount)
}

// buildCompaction returns a commit that compacts as many of the loaded states as fit.
func (a *attempt) buildCompaction(states []*itemState) *kv.CommitRequest {
	commit := kv.CommitRequest{ReadVersion: a.at.Version, Priority: kv.PriorityDefault, ReservationID: a.commit.ReservationID}
	indexWriter := index.Writer{Arena: &a.arena, ChunkSize: a.writer.config.ChunkSize, Monitor: a.writer.config.IndexMonitor}
	for _, state := range states {
		table, extended := state.Table, commit
		compacted, mutations := a.compactChunks(commit.Mutations, state)
		// A backfill skips an item whose head is written, so the commit must set its entries.
		after := &record.Record{Image: compacted.Image}
		mutations = indexWriter.AppendMutations(mutations, table, compacted, after)
		mutations = expiry.AppendMutations(mutations, table.TimeToLive, state.Key, after.Item, after.Item)
		extended.Mutations = append(mutations, kv.Set(state.Key, after.AppendHead(nil, table)))
		extended.ReadKeys = append(commit.ReadKeys, table.ConflictKey, state.Key)
		if extended.MeasureSize(a.writer.capabilities) > kv.MaxTransactionSize {
			break
		}
		commit = extended
	}
	return &commit
}

// sendCompaction commits c.compaction, after which c needs another attempt.
func (a *attempt) sendCompaction(ctx context.Context, c *attemptCall) {
	_, err := a.writer.store.Commit(ctx, c.compaction)
	if errors.Is(err, kv.ErrUnknownOutcome) {
		err = kv.ErrVersionTooOld // The commit has no effect of c, so this is an abort for c.
	}
	if err != nil {
		c.applyAttemptError(a.translateTimeout(ctx, err))
	}
}
