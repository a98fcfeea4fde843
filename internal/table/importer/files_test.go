package importer

import (
	"context"
	"errors"
	"testing"

	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// A cancellation ends the batches as the end of the file does. The job has no lease, so a checkpoint would panic.
func TestCancelledFileSavesNoLastCheckpoint(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	pending := make(chan *pendingBatch)
	close(pending)
	j := &job{Runner: &Runner{}, table: &catalog.Table{}}
	if err := j.sortBatches(ctx, pending); !errors.Is(err, context.Canceled) {
		t.Errorf("sortBatches returned %v, expected %v", err, context.Canceled)
	}
}
