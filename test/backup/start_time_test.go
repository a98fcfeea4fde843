package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// backdatingStore subtracts lag from the wall time of the versions that writes use.
type backdatingStore struct {
	kv.Store
	lag *atomic.Int64
}

func (s backdatingStore) GetRecentReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	at, err := s.Store.GetRecentReadVersion(ctx)
	at.WallTime = at.WallTime.Add(-time.Duration(s.lag.Load()))
	return at, err
}

func (s *system) requireFeedLength(from time.Time, expected int) {
	s.t.Helper()
	lines, _, err := s.followFeed(from.UTC().Format(time.RFC3339Nano), "payments")
	if err != nil || len(lines) != expected {
		s.t.Fatalf("the feed from %v has %d lines and the error %v, expected %d", from, len(lines), err, expected)
	}
}

// The store's clock is slow, so the API node's is fast. A backdated record stands for a slow commit of another node.
func TestStartByTimeSkipsNoRecordOfAFastAPINode(t *testing.T) {
	for _, hasRecovery := range []bool{true, false} {
		t.Run(fmt.Sprint("hasRecovery=", hasRecovery), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const skew, paymentCount = 10 * time.Second, 16 // Some payments share a shard with a backdated one.
				s, lag := startStore(t, 1, 0, backup.Options{}), new(atomic.Int64)
				s.stepClockBack(skew)
				time.Sleep(2 * skew) // The reset repeats none of the later seconds.
				s.wrapStore = func(store kv.Store) kv.Store { return backdatingStore{store, lag} }
				s.startAPINode()
				s.createTable("payments")
				s.setRecovery("payments", hasRecovery)
				streamARN := s.call("DescribeTable", `{"TableName":"payments"}`).get("Table.LatestStreamArn")
				time.Sleep(3 * time.Second)
				startTime := time.Now().Add(kv.TransactionLifetime - skew - 200*time.Millisecond)
				for _, label := range []string{"fast", "backdated"} {
					for i := range paymentCount {
						s.call("PutItem", putPayment, label, i)
					}
					time.Sleep(time.Second)
					lag.Store(int64(9 * time.Second))
				}
				lag.Store(0)
				for range 30 { // The end of the shard determines which records the binary search reads.
					time.Sleep(300 * time.Millisecond)
					ids := s.listStreamedIDs(streamARN, selectStartAt(fmt.Sprintf("%.3f", float64(startTime.UnixMilli())/1000)))
					ids = slices.DeleteFunc(ids, func(id string) bool { return !strings.Contains(id, "fast") })
					if len(ids) != paymentCount {
						t.Fatalf("the stream has %d records of the fast node, expected %d", len(ids), paymentCount)
					}
					s.requireFeedLength(startTime, 2*paymentCount)
				}
			})
		})
	}
}

func TestFeedStartsInTheSecondInWhichItsStreamWasEnabled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.createTable("payments")
		s.setRecovery("payments", true)
		s.call("UpdateTable", `{"TableName":"payments","StreamSpecification":{"StreamEnabled":false}}`)
		sleepToNextSecond()
		time.Sleep(200 * time.Millisecond)
		s.call("UpdateTable", `{"TableName":"payments","StreamSpecification":{"StreamEnabled":true,"StreamViewType":"KEYS_ONLY"}}`)
		startTime := time.Now()
		s.call("PutItem", putPayment, "first", 0)
		time.Sleep(3 * time.Second)
		s.requireFeedLength(startTime, 1)
		s.exportIDs("payments", fmt.Sprint(startTime.Unix()))
		s.requireTrimmedStart(startTime) // The export may lack writes from before the stream.
	})
}

func startWithShortRetention(t *testing.T, retention time.Duration) *system {
	s := startStore(t, 1, 0, backup.Options{})
	s.streamRetention = retention
	s.startAPINode()
	s.createTable("payments")
	return s
}

func (s *system) requireTrimmedStart(from time.Time) {
	s.t.Helper()
	s.requireRefusal("TrimmedDataAccessException", "GetTransactions", `{"TableNames":["payments"],"From":%q}`, from.UTC().Format(time.RFC3339Nano))
}

func TestFeedReportsTrimmedRecordsAfterAClockReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offset, retention = time.Minute, 20 * time.Second
		s := startWithShortRetention(t, retention)
		s.setClockOffset(offset)
		startTime := time.Now().Add(offset - 100*time.Millisecond)
		s.call("PutItem", putPayment, "early", 0)
		time.Sleep(retention * 3 / 2)
		s.setClockOffset(0)
		s.resetClock()
		time.Sleep(time.Until(startTime) + time.Second)
		s.requireTrimmedStart(startTime)

		time.Sleep(offset)
		laterTime := time.Now()
		s.call("PutItem", putPayment, "late", 0)
		s.requireFeedLength(laterTime, 1)
	})
}

func TestRestoredFeedStartsAtARetainedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retention = 20 * time.Second
		s := startWithShortRetention(t, retention)
		s.setRecovery("payments", true)
		trimmedTime := time.Now()
		s.call("PutItem", putPayment, "trimmed", 0)
		time.Sleep(2 * retention)
		retainedTime := time.Now()
		s.call("PutItem", putPayment, "retained", 0)
		time.Sleep(3 * time.Second)
		target := s.startRestoredSystem(restore.Selection{})
		target.requireFeedLength(retainedTime, 1)
		target.requireTrimmedStart(trimmedTime)
	})
}
