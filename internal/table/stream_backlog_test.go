package table

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// freshVersionCounter counts the requests for a fresh read version, which no page of a recognized backlog makes.
type freshVersionCounter struct {
	kv.Store
	requestCount int
}

func (s *freshVersionCounter) GetReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	s.requestCount++
	return s.Store.GetReadVersion(ctx)
}

func TestPageThatEndsAtItsStoredSizeShowsABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &freshVersionCounter{Store: teststore.NewModel(t)}
		writer := newOrdersNode(t, Config{Store: store.Store})
		iterator := writer.openFirstShard(writer.createTable(bothImagesMember).LatestStreamArn, "TRIM_HORIZON")
		var attributes []any // With many attributes, a record's stored size exceeds its SizeBytes.
		for index := range 40 {
			attributes = append(attributes, fmt.Sprint("a", index), strings.Repeat("x", 187))
		}
		writer.putOrders(600, attributes...)
		time.Sleep(time.Minute)
		reader := stream.NewReader(store, nil)
		for range 3 {
			iterator = must(reader.GetRecords(t.Context(), iterator, stream.MaxPageRecords)).NextShardIterator
		}
		requireEqual(t, "fresh read versions", store.requestCount, 1)
	})
}
