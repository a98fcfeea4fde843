package read

import (
	"context"
	"errors"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/consumed"
)

// This file has the reads that only PartiQL needs.

// FindTables returns the shared descriptor of each named table, or nil for a missing
// one. Unless needsCurrent is set, it usually does no I/O, and any element may be
// outdated or nil.
func (r *Reader) FindTables(ctx context.Context, names []string, needsCurrent bool) ([]*catalog.Table, error) {
	getVersion := r.store.GetRecentReadVersion
	if needsCurrent {
		getVersion = r.store.GetReadVersion
	}
	at, err := getVersion(ctx)
	if err != nil {
		return nil, err
	}
	tables := make([]*catalog.Table, len(names))
	for i, name := range names {
		tables[i], err = r.catalog.Get(ctx, at, name)
		isOutdated := !needsCurrent && errors.Is(err, kv.ErrVersionTooOld)
		if err != nil && !isOutdated && !errors.Is(err, catalog.ErrTableNotFound) {
			return nil, err
		}
	}
	return tables, nil
}

// QueryRanges returns one page of the concatenation of several Queries on one table or
// index, from one snapshot. They share the first one's Limit, and a page's size limits.
// The first finishedCount of them were read to their end. LastEvaluatedKey, if set,
// continues the next.
func (r *Reader) QueryRanges(ctx context.Context, requests []PageRequest) (response PageResponse, finishedCount int, err error) {
	err = kv.ReadSnapshot(ctx, r.store, func(snapshot *kv.Snapshot) error {
		response, finishedCount = PageResponse{}, 0
		var used pageUsage
		for i, request := range requests {
			if request.Limit > 0 {
				request.Limit -= response.ScannedCount
			}
			page := pageReader{reader: r, snapshot: snapshot, request: &request, earlier: used}
			if err := page.readPage(ctx, (*pageReader).planQuery); err != nil {
				return err
			}
			// The end of a range that the previous page paid for costs nothing.
			if request.ExclusiveStartKey != nil && page.response.ScannedCount == 0 && i+1 < len(requests) {
				page.response.Capacity = nil
			}
			response.appendPage(&page.response)
			used = page.getUsage()
			if response.LastEvaluatedKey == nil {
				finishedCount++
			}
			if page.isComplete {
				break
			}
		}
		return nil
	})
	if err != nil {
		return PageResponse{}, 0, apierror.Convert(err)
	}
	return response, finishedCount, nil
}

func (p *PageResponse) appendPage(next *PageResponse) {
	p.Items = append(p.Items, next.Items...)
	p.JSONSize += next.JSONSize
	p.Count += next.Count
	p.ScannedCount += next.ScannedCount
	p.LastEvaluatedKey = next.LastEvaluatedKey
	p.Capacity = consumed.Merge(p.Capacity, next.Capacity)
}
