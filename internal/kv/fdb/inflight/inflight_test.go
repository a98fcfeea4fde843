package inflight

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func TestAbandonedRequestsCountUntilTheyReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 3
		limiter, outageEnd := NewLimiter(capacity), make(chan struct{})
		var requestCount atomic.Int32
		request := func() (int32, error) {
			number := requestCount.Add(1)
			<-outageEnd
			return number, nil
		}
		for range 10 * capacity {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if _, err := RunDetached(ctx, limiter, request); !errors.Is(err, kv.ErrUnavailable) {
				t.Errorf("RunDetached returned %v during the outage, expected kv.ErrUnavailable", err)
			}
			cancel()
		}
		close(outageEnd)
		if number, err := RunDetached(t.Context(), limiter, request); number != capacity+1 || err != nil {
			t.Errorf("RunDetached returned request number %d and %v after the outage, expected number %d", number, err, capacity+1)
		}
	})
}

func TestRunBoundsTotalWeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, reply := NewLimiter(10), make(chan struct{})
		var runningWeight atomic.Int64
		for _, weight := range []int{4, 4, 100, 4} {
			go func() {
				_, err := Run(t.Context(), limiter, weight, func() (int64, error) {
					runningWeight.Add(int64(weight))
					<-reply
					return runningWeight.Add(-int64(weight)), nil
				})
				if err != nil {
					t.Errorf("Run with weight %d: %v", weight, err)
				}
			}()
			synctest.Wait()
		}
		for _, expected := range []int64{8, 4, 100, 4} {
			if actual := runningWeight.Load(); actual != expected {
				t.Errorf("the running weight is %d, expected %d", actual, expected)
			}
			reply <- struct{}{}
			synctest.Wait()
		}
	})
}

func TestRunRefusesRequestThatWaitsTooLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(1)
		_, err := Run(t.Context(), limiter, 1, func() (bool, error) {
			return Run(t.Context(), limiter, 1, func() (bool, error) { return true, nil })
		})
		if !errors.Is(err, kv.ErrOverloaded) {
			t.Errorf("Run on a full limiter returned %v, expected kv.ErrOverloaded", err)
		}
	})
}

func TestUnansweredLargeRequestLeavesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, outageEnd, reads := NewLimiter(4096), make(chan struct{}), make([]int, 1000)
		for i := range reads {
			reads[i] = i
		}
		go func() {
			results, err := RunInParts(t.Context(), limiter, 8, reads, func(part []int) ([]int, error) {
				<-outageEnd
				return part, nil
			})
			if !slices.Equal(results, reads) || err != nil {
				t.Errorf("RunInParts returned %v and %v, expected the %d reads in order", results, err, len(reads))
			}
		}()
		synctest.Wait()
		if _, err := Run(t.Context(), limiter, 3840, func() (bool, error) { return true, nil }); err != nil {
			t.Errorf("Run beside an unanswered request: %v", err)
		}
		close(outageEnd)
		synctest.Wait()
	})
}

func TestAbandonedCommitsCountUntilTheirReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, outageEnd, sentCount := NewLimiter(10), make(chan struct{}), 0
		requireResult := func(sendError, expected error) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			_, err := RunCommit(ctx, limiter, 4, func() (func() (bool, error), error) {
				sentCount++
				return func() (bool, error) { <-outageEnd; return true, nil }, sendError
			})
			if !errors.Is(err, expected) {
				t.Errorf("RunCommit returned %v, expected %v", err, expected)
			}
		}
		requireResult(kv.ErrInvalidRequest, kv.ErrInvalidRequest)
		requireResult(nil, kv.ErrUnknownOutcome)
		requireResult(nil, kv.ErrUnknownOutcome)
		requireResult(nil, kv.ErrOverloaded)
		close(outageEnd)
		requireResult(nil, nil)
		if sentCount != 4 {
			t.Errorf("%d commits were sent, expected 4", sentCount)
		}
	})
}
