package bench

import (
	"encoding/json"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// One iterator reads 120 records a second here, and the one shard of the accounts has about 320.
func TestConsumerOfAHotShardReadsSegmentsConcurrently(t *testing.T) {
	const pageDuration = 50 * time.Millisecond
	runWithServer(t, func(t *testing.T, server *testServer) {
		var activeCount, overlapCount atomic.Int32
		client := server.newClient(t, func(call *interceptedCall) (int, string) {
			status, body := call.forward()
			if call.operation != wire.GetRecords || !strings.Contains(body, `"balance"`) {
				return status, body
			}
			if activeCount.Add(1) > 1 {
				overlapCount.Add(1)
			}
			time.Sleep(pageDuration)
			activeCount.Add(-1)
			return forwardAsLargePage(call)
		})
		config := newTestConfig(HotAccount)
		config.Steps[0].Duration = 2 * time.Second
		assertCorrectRun(t, runGenerator(t, client, config))
		if count := overlapCount.Load(); count < 10 {
			t.Errorf("%d of about 110 pages overlapped another, expected at least 10", count)
		}
	})
}

// Only a segment with an iterator of its own may repeat records.
func TestRecordThatIsRepeatedInTheFirstSegmentIsAViolation(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *testServer) {
		// previousPage is the last of count consecutive large pages of one shard.
		type previousPage struct {
			request string
			count   int
		}
		var previousPagesByIterator sync.Map
		var hasRepeated atomic.Bool
		client := server.newClient(t, func(call *interceptedCall) (int, string) {
			if call.operation != wire.GetRecords {
				return call.forward()
			}
			var iterators struct{ ShardIterator, NextShardIterator string }
			_ = json.Unmarshal([]byte(call.body), &iterators) // After a failure no record repeats, which fails the test.
			stored, _ := previousPagesByIterator.Load(iterators.ShardIterator)
			previous, _ := stored.(previousPage)
			if previous.count == minLargePageCount && hasRepeated.CompareAndSwap(false, true) {
				call.body = previous.request
			}
			time.Sleep(50 * time.Millisecond)
			request := call.body
			status, body := forwardAsLargePage(call)
			_ = json.Unmarshal([]byte(body), &iterators)
			if len(body) >= backlogResponseSize {
				previousPagesByIterator.Store(iterators.NextShardIterator, previousPage{request, previous.count + 1})
			}
			return status, body
		})
		config := newTestConfig(HotAccount)
		config.Steps[0].Duration = 2 * time.Second
		report := runGenerator(t, client, config)
		if _, isViolated := report.ViolationsByCheck[CheckStreamChain]; !isViolated {
			t.Errorf("violations are %+v, expected %v", report.ViolationsByCheck, CheckStreamChain)
		}
	})
}

// forwardAsLargePage limits a GetRecords call to 6 records, and pads a full page to backlogResponseSize.
func forwardAsLargePage(call *interceptedCall) (status int, body string) {
	call.body = `{"Limit":6,` + call.body[1:]
	status, body = call.forward()
	if strings.Count(body, `"eventID"`) == 6 {
		body += strings.Repeat(" ", backlogResponseSize)
	}
	return status, body
}
