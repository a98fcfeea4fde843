package commitlog

import (
	"bytes"
	"context"
	"fmt"
	"sort"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// visitEntries calls visit with each encoded mutation of batch and its extent.
func visitEntries(batch *wire.Batch, visit func(entry []byte, extent kv.Range)) error {
	var mutation kv.Mutation
	var scratch []byte
	for entries := batch.Mutations; len(entries) > 0; {
		_, remaining, err := entries.DecodeNext(&mutation)
		if err != nil {
			return err
		}
		visit(entries[:len(entries)-len(remaining)], batch.GetExtent(&mutation, &scratch))
		entries = remaining
	}
	return nil
}

func overlapsSpans(spans []kv.Range, extent kv.Range) bool {
	index := sort.Search(len(spans), func(i int) bool { return bytes.Compare(spans[i].End, extent.Begin) > 0 })
	return index < len(spans) && (spans[index].Contains(extent.Begin) || bytes.Compare(spans[index].Begin, extent.End) < 0)
}

func (l *Log) handlePull(_ context.Context, payload []byte) ([]byte, error) {
	request, err := wire.DecodePullRequest(payload)
	if err != nil {
		return nil, err
	}
	if id := l.registration.Load().ID; request.Holder != id {
		return nil, fmt.Errorf("the request is for log node %d, but node %d has its address", request.Holder, id)
	}
	var response []byte
	var slice wire.Slice
	var reader batchReader
	for _, id := range request.IDs {
		at, isFound := l.segments.findBatch(id)
		if !isFound {
			continue
		}
		batch, err := reader.readBatch(at, id)
		if err != nil {
			l.logError("reading a batch from the commit log failed", err)
			continue
		}
		slice = wire.Slice{ID: id, Mutations: slice.Mutations[:0]}
		err = visitEntries(&batch, func(entry []byte, extent kv.Range) {
			if overlapsSpans(request.Spans, extent) {
				slice.Mutations = append(slice.Mutations, entry...)
			}
		})
		if err != nil {
			return nil, err
		}
		response = slice.Append(response)
		if len(response) >= wire.MaxPullBytes {
			break
		}
	}
	return response, nil
}
