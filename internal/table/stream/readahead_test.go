package stream

import (
	"context"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// A call that gets no rows reads its page itself, so the pending rows would repeat that page.
func TestAbandonedReadAheadSuppliesNoLaterPage(t *testing.T) {
	read := &pendingRead{done: make(chan struct{}), rows: make([]kv.Row, 2)}
	buffer := rowBuffer{pending: read}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	rows := buffer.getPageRows(ctx, 2)
	close(read.done)
	nextRows := buffer.getPageRows(t.Context(), 2)
	if rows != nil || nextRows != nil {
		t.Errorf("the pages have %d and %d rows, expected none", len(rows), len(nextRows))
	}
}
