package verify

import (
	"context"
	"slices"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/walk"
)

const (
	// maxChunksPerPass bounds the chunk keys in memory, to about 150 MB.
	maxChunksPerPass = 2 << 20
	chunksPerRead    = 64
)

// chunkPass checks the chunks in one key range. A chunk's key does not name its
// item, so the pass follows a chunk's life in order: it lists the chunks, then
// the items, then the collection queue, and then reads again the chunks that it
// found in neither. A chunk that moves on meanwhile is met in a later step.
type chunkPass struct {
	*verifier
	chunkRange kv.Range
	// startVersion precedes every read of the pass.
	startVersion kv.Version
	// isReferenced has a key for each listed chunk.
	isReferenced map[string]bool
}

func (v *verifier) checkChunks(ctx context.Context, maxChunkCount int) error {
	for remaining := kv.PrefixRange(keys.ChunkPrefix(v.table.ID)); !remaining.IsEmpty(); {
		pass := chunkPass{verifier: v, chunkRange: remaining, isReferenced: map[string]bool{}}
		err := ReadWithTimeout(ctx, v.walker.Store, func(_ context.Context, transaction *kv.Transaction) error {
			pass.startVersion = transaction.At.Version
			return nil
		})
		for err == nil && !remaining.IsEmpty() && len(pass.isReferenced) < maxChunkCount {
			remaining, err = v.walker.VisitBatch(ctx, v.table, remaining, pass.listChunks)
		}
		pass.chunkRange.End = remaining.Begin
		if err == nil && len(pass.isReferenced) > 0 {
			err = v.visitRanges(ctx, listSegments(keys.ItemPrefix(v.table.ID)), pass.markItemChunks)
		}
		if err == nil {
			err = v.walker.VisitRange(ctx, v.table, kv.PrefixRange(keys.DroppedChunksPrefix(v.table.ID)), pass.markQueuedChunks)
		}
		if err == nil {
			err = pass.reportOrphans(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *chunkPass) listChunks(_ context.Context, batch *walk.Batch) error {
	p.report.ChunkCount += len(batch.Rows)
	for _, row := range batch.Rows {
		p.isReferenced[string(row.Key)] = false
	}
	return nil
}

func (p *chunkPass) markItemChunks(_ context.Context, batch *walk.Batch) error {
	var chunkKeys [][]byte
	for _, row := range batch.Rows {
		if stored, err := record.Decode(batch.Table, row.Key, row.Value); err == nil {
			chunkKeys = stored.AppendChunkKeys(chunkKeys)
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, key := range chunkKeys {
		if _, isListed := p.isReferenced[string(key)]; isListed {
			p.isReferenced[string(key)] = true
		}
	}
	return nil
}

func (p *chunkPass) markQueuedChunks(_ context.Context, batch *walk.Batch) error {
	prefix, startStamp := keys.DroppedChunksPrefix(p.table.ID), kv.NewVersionstamp(p.startVersion+1, 0)
	queuedBeforePass := kv.Range{Begin: prefix, End: slices.Concat(prefix, startStamp[:])}
	for _, row := range batch.Rows {
		dropped, err := record.DecodeDroppedChunks(row.Value)
		if err != nil {
			p.addProblem(CorruptQueueEntry, "", row.Key)
		}
		for _, key := range dropped.ChunkKeys {
			switch isReferenced, isListed := p.isReferenced[string(key)]; {
			case isReferenced && queuedBeforePass.Contains(row.Key):
				p.addProblem(QueuedLiveChunk, "", key)
			case isListed:
				p.isReferenced[string(key)] = true
			case queuedBeforePass.Contains(row.Key) && p.chunkRange.Contains(key):
				p.addProblem(MissingQueuedChunk, "", key)
			}
		}
	}
	return nil
}

func (p *chunkPass) reportOrphans(ctx context.Context) error {
	var unreferenced [][]byte
	for key, isReferenced := range p.isReferenced {
		if !isReferenced {
			unreferenced = append(unreferenced, []byte(key))
		}
	}
	for chunkKeys := range slices.Chunk(unreferenced, chunksPerRead) {
		err := ReadWithTimeout(ctx, p.walker.Store, func(ctx context.Context, transaction *kv.Transaction) error {
			contents, err := transaction.Get(ctx, chunkKeys...)
			for i := 0; err == nil && i < len(contents); i++ {
				if contents[i] != nil {
					p.addProblem(OrphanChunk, "", chunkKeys[i])
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
