package history

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	json "github.com/go-json-experiment/json/v1"
)

const (
	// attemptTimeout is longer than the server's deadline for a call.
	attemptTimeout = 20 * time.Second
	// hedgeDelay is the time after which an unanswered call is also sent to the
	// next node. The first attempt stays open and becomes a delayed duplicate.
	hedgeDelay      = time.Second
	maxOpenAttempts = 3
	minRetryDelay   = 5 * time.Millisecond
	maxRetryDelay   = 100 * time.Millisecond
	// In a long outage, the delays between attempts grow to a call's age divided
	// by outageDelayDivisor, up to maxOutageDelay.
	outageDelayDivisor = 50
	maxOutageDelay     = 5 * time.Second
	// tokenWindow is the time after a write's first attempt in which others may be sent.
	tokenWindow = 10 * time.Minute
)

// recorder sends calls and records their attempts.
type recorder struct {
	encoder
	transport Transport
	nodeCount int
	startTime time.Time
	ctx       context.Context // ends all calls

	lastCallID   atomic.Int64
	lastTime     atomic.Int64
	openAttempts sync.WaitGroup

	mu       sync.Mutex
	attempts []*Attempt
}

// delivery says how the attempts of a call are sent.
type delivery struct {
	firstNode int
	// replayedTime, if not zero, is the first attempt's time of a call that has
	// already had a result.
	replayedTime time.Time
	// isDuplicated sends the first attempt to two nodes at once.
	isDuplicated bool
	// stopsOnRefusal abandons the call if all its attempts were refused. Such a
	// call is not hedged, so that it is also abandoned after a late refusal.
	stopsOnRefusal bool
}

type reply struct {
	*Attempt
	body *responseBody
}

func (r reply) isExpired() bool { return r.Attempt != nil && r.getOutcome() == expired }

// getElapsedTime returns strictly increasing times, so that events keep their
// order when the clock is coarse or simulated.
func (r *recorder) getElapsedTime() time.Duration {
	for {
		last := r.lastTime.Load()
		if next := max(last+1, int64(time.Since(r.startTime))); r.lastTime.CompareAndSwap(last, next) {
			return time.Duration(next)
		}
	}
}

func (r *recorder) newCall(operation string) Call {
	return Call{ID: r.lastCallID.Add(1), Operation: operation}
}

func (r *recorder) buildRequest(call Call, body object) Request {
	request := Request{Operation: call.Operation, IsWrite: call.Write != nil}
	request.Body, _ = json.Marshal(body) // an object holds only encodable values
	switch {
	case call.Write != nil && call.Write.Token == IdempotencyKey:
		request.IdempotencyKey = r.getToken(call.ID)
	case call.Write != nil && call.Write.Token == InvocationID, call.Operation == "CreateTable":
		request.InvocationID = r.getToken(call.ID)
	}
	return request
}

// executeCall sends call to one node after another until it has a definite
// result. It fails on a response that is not retryable, an abandoned call or the
// end of r.ctx. A write is abandoned, with an unknown outcome, after tokenWindow.
func (r *recorder) executeCall(call Call, body object, plan delivery) (reply, error) {
	request := r.buildRequest(call, body)
	replies := make(chan reply, maxOpenAttempts)
	startTime := cmp.Or(plan.replayedTime, time.Now())
	outageStartTime := time.Now()
	extendDelay := func(delay time.Duration) time.Duration {
		return max(delay, min(time.Since(outageStartTime)/outageDelayDivisor, maxOutageDelay))
	}
	sentCount, openCount, refusalCount := 0, 0, 0
	startAttempt := func() {
		nodeIndex, attemptRequest := (plan.firstNode+sentCount)%r.nodeCount, request
		attemptRequest.IsRetry = sentCount > 0 || !plan.replayedTime.IsZero()
		sentCount++
		openCount++
		r.openAttempts.Go(func() { replies <- r.sendAttempt(call, nodeIndex, attemptRequest) })
	}
	startAttempt()
	if plan.isDuplicated {
		startAttempt()
	}
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	retryDelay, lastFailure := minRetryDelay, "no response"
	for {
		select {
		case <-r.ctx.Done():
			return reply{}, fmt.Errorf("%s %d: %w; last attempt: %s", call.Operation, call.ID, context.Cause(r.ctx), lastFailure)
		case <-timer.C:
			if call.Write != nil && time.Since(startTime) >= tokenWindow {
				return reply{}, fmt.Errorf("%s %d: no result within %v; last attempt: %s", call.Operation, call.ID, tokenWindow, lastFailure)
			}
			if openCount == 0 || openCount < maxOpenAttempts && !plan.stopsOnRefusal {
				startAttempt()
			}
			timer.Reset(extendDelay(hedgeDelay))
		case result := <-replies:
			openCount--
			outcome := result.getOutcome()
			if outcome.isDefinite() {
				result.IsAccepted = true
				return result, nil
			}
			if outcome == refused {
				refusalCount++
			}
			lastFailure = fmt.Sprintf("status %d %s %q", result.Status, result.ErrorCode, result.Message)
			if !outcome.isRetryable() || plan.stopsOnRefusal && refusalCount == sentCount {
				return result, fmt.Errorf("%v: %s", result.Attempt, lastFailure)
			}
			timer.Reset(extendDelay(retryDelay))
			retryDelay = min(2*retryDelay, maxRetryDelay)
		}
	}
}

func (r *recorder) sendAttempt(call Call, nodeIndex int, request Request) reply {
	ctx, cancel := context.WithTimeout(r.ctx, attemptTimeout)
	defer cancel()
	attempt := &Attempt{Call: call, NodeIndex: nodeIndex, IsRetry: request.IsRetry, InvokeTime: r.getElapsedTime()}
	response, err := r.transport.Send(ctx, nodeIndex, request)
	r.mu.Lock()
	attempt.ReturnTime = r.getElapsedTime()
	r.attempts = append(r.attempts, attempt)
	r.mu.Unlock()
	if err != nil {
		attempt.Message = err.Error()
		return reply{Attempt: attempt}
	}
	return reply{attempt, attempt.decodeResponse(response)}
}
