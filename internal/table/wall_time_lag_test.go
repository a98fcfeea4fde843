package table

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// lowerBoundStore reports only a lower bound as WallTime, as the FoundationDB adapter does after a machine has stopped.
type lowerBoundStore struct{ kv.Store }

func addWallTimeLag(at kv.ReadVersion, err error) (kv.ReadVersion, error) {
	const lag = 5 * time.Minute
	at.WallTime, at.WallTimeLag = at.WallTime.Add(-lag), lag
	return at, err
}

func (s lowerBoundStore) GetReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	return addWallTimeLag(s.Store.GetReadVersion(ctx))
}

func (s lowerBoundStore) GetRecentReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	return addWallTimeLag(s.Store.GetRecentReadVersion(ctx))
}

func TestLookupTimeIncludesWallTimeLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newOrdersNode(t, Config{Store: lowerBoundStore{kvtest.NewModel()}})
		node.createTable()
		request := makeSingleWrite(Action{TableName: "orders", Item: makeItem("id", "order")})
		request.Identity = token.Identity{ClientToken: "put", RequestTime: time.Now()}
		mustWrite(t, node.Service, request)
		if actual := must(node.LookupToken(t.Context(), "put")).Time; time.Since(actual).Abs() > kv.TransactionLifetime {
			t.Errorf("the token's time is %v, expected about %v", actual, time.Now())
		}
	})
}

func TestConsumerLagIncludesWallTimeLag(t *testing.T) {
	const expectedLag = time.Minute
	synctest.Test(t, func(t *testing.T) {
		node := newOrdersNode(t, Config{Store: lowerBoundStore{kvtest.NewModel()}})
		arn := node.createTable(bothImagesMember).LatestStreamArn
		node.putOrder("order")
		time.Sleep(expectedLag)
		page := must(node.GetRecords(t.Context(), &schema.GetRecordsRequest{ShardIterator: node.openFirstShard(arn, "TRIM_HORIZON")}))
		if (page.Lag - expectedLag).Abs() > time.Second {
			t.Errorf("Lag is %v, expected about %v", page.Lag, expectedLag)
		}
	})
}
