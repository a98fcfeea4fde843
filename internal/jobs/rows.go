package jobs

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

const rowsPerPage = 2000

// ListResults decodes every value under prefix, in key order. It takes several
// transactions, so the jobs that wrote the values must have finished.
func ListResults[T any](ctx context.Context, store kv.Store, prefix []byte) ([]T, error) {
	var values []T
	for read := (kv.RangeRead{Range: kv.PrefixRange(prefix), RowLimit: rowsPerPage}); ; {
		var page kv.RangeResult
		err := RunTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) (err error) {
			page, err = transaction.GetRange(ctx, read)
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, stored := range page.Rows {
			value, err := catalog.DecodeValue[T](stored.Value)
			if err != nil {
				return nil, err
			}
			values = append(values, *value)
		}
		if !page.More {
			return values, nil
		}
		read = read.ResumeAfter(page.Rows[len(page.Rows)-1].Key)
	}
}

// DivideRange cuts keyRange into at most maxCount parts, at evenly chosen members
// of boundaries, which are ascending.
func DivideRange(keyRange kv.Range, boundaries [][]byte, maxCount int) []kv.Range {
	var inside [][]byte
	for _, boundary := range boundaries {
		if keyRange.Contains(boundary) && string(boundary) != string(keyRange.Begin) {
			inside = append(inside, boundary)
		}
	}
	partCount := min(maxCount, len(inside)+1)
	parts := []kv.Range{keyRange}
	for i := 1; i < partCount; i++ {
		boundary := inside[i*(len(inside)+1)/partCount-1]
		parts[i-1].End = boundary
		parts = append(parts, kv.Range{Begin: boundary, End: keyRange.End})
	}
	return parts
}
