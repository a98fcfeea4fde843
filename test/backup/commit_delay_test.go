package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// delayedCommitStore delays the commit of a payment with the label "delayed" by almost its lifetime.
type delayedCommitStore struct{ kv.Store }

func (s delayedCommitStore) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	isDelayed := func(mutation kv.Mutation) bool { return strings.Contains(string(mutation.Value), "payment-delayed") }
	if slices.ContainsFunc(request.Mutations, isDelayed) {
		time.Sleep(kv.TransactionLifetime - 150*time.Millisecond)
	}
	return s.Store.Commit(ctx, request)
}

// Steps of the clock that abort nothing let a record follow one whose time is over kv.TransactionLifetime later.
func TestAtTimestampSkipsNoRecordBeforeACommitAcrossSmallSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{})
		s.wrapStore = func(store kv.Store) kv.Store { return delayedCommitStore{store} }
		s.startAPINode()
		s.createTable("payments")
		streamARN := s.call("DescribeTable", `{"TableName":"payments"}`).get("Table.LatestStreamArn")
		time.Sleep(time.Second)
		const paymentCount = 16 // Some of them share a shard with a delayed one.
		var tasks sync.WaitGroup
		for i := range paymentCount {
			tasks.Go(func() { s.call("PutItem", putPayment, "delayed", i) })
		}
		for i := range 47 {
			time.Sleep(100 * time.Millisecond)
			s.Machines[0].SetClockOffset(time.Duration(i+1) * 9500 * time.Microsecond)
		}
		at, err := s.Admin.GetReadVersion(t.Context())
		requireNoError(t, err)
		time.Sleep(60 * time.Millisecond) // The API node reuses a read version for 50 ms.
		for i := range paymentCount {
			tasks.Go(func() { s.call("PutItem", putPayment, "prompt", i) })
		}
		tasks.Wait()

		selectStart := selectStartAt(fmt.Sprintf("%.3f", float64(at.WallTime.UnixMilli())/1000))
		for range 100 { // The end of the shard determines which records the binary search reads.
			time.Sleep(100 * time.Millisecond)
			ids := s.listStreamedIDs(streamARN, selectStart)
			ids = slices.DeleteFunc(ids, func(id string) bool { return !strings.Contains(id, "prompt") })
			if len(ids) != paymentCount {
				t.Fatalf("the stream has %d records of the later writes, expected %d", len(ids), paymentCount)
			}
		}
	})
}
