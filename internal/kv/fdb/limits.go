//go:build fdb

package fdb

import (
	"context"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv/fdb/inflight"
)

// Bounds on the requests of one Store that are pending in the client library.
const (
	// A key has weight 1. The adapter's own keys are exempt, so that load cannot stop its clocks.
	maxReadWeight   = 4096
	rangeReadWeight = 8

	// A commit's weight is its size and commitOverheadBytes. The largest fits, with room for small ones.
	maxCommitBytes      = 16 << 20
	commitOverheadBytes = 2 << 10

	maxVersionRequests = 1024
	// Requests at batch priority wait longest, so they have their own bound.
	maxBatchVersionRequests = 256
)

// runVersionRequest runs body, which requests a read version. The client library keeps even a
// cancelled request until the cluster answers, so body outlives ctx and counts until then.
func runVersionRequest[Result any](ctx context.Context, s *Store, limiter *inflight.Limiter, body func(foundationdb.Transaction) (Result, error)) (Result, error) {
	return inflight.RunDetached(ctx, limiter, func() (result Result, err error) {
		err = s.runRead(s.ctx, func(transaction foundationdb.Transaction) (err error) {
			result, err = body(transaction)
			return err
		})
		return result, err
	})
}
