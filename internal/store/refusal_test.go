package store_test

import (
	"context"
	"testing"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestRefusalOfTheLeaderIsNotRetried(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		_, err := locator.CallLeader(ctx, cluster.Admin.Locator, wire.Drain, "unknown")
		if rpc.GetStatus(err) != rpc.StatusRefused || ctx.Err() != nil {
			t.Errorf("error %v and context error %v, expected a refusal before the deadline", err, ctx.Err())
		}
	})
}
