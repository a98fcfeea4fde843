package jobs

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

const rowsPerPage = 2000

// VisitRows calls visit with every row under prefix, in key order. It takes several
// transactions, so the jobs that wrote the rows must have finished.
func VisitRows(ctx context.Context, store kv.Store, prefix []byte, visit func(kv.Row) error) error {
	for read := (kv.RangeRead{Range: kv.PrefixRange(prefix), RowLimit: rowsPerPage}); ; {
		var page kv.RangeResult
		err := RunTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) (err error) {
			page, err = transaction.GetRange(ctx, read)
			return err
		})
		for i := 0; i < len(page.Rows) && err == nil; i++ {
			err = visit(page.Rows[i])
		}
		if err != nil || !page.More {
			return err
		}
		read = read.ResumeAfter(page.Rows[len(page.Rows)-1].Key)
	}
}

// ListResults decodes the values that VisitRows finds.
func ListResults[T any](ctx context.Context, store kv.Store, prefix []byte) (values []T, err error) {
	err = VisitRows(ctx, store, prefix, func(stored kv.Row) error {
		value, err := metadata.DecodeValue[T](stored.Value)
		if err == nil {
			values = append(values, *value)
		}
		return err
	})
	return values, err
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
