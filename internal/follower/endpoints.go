package follower

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// Endpoint is an API node, or a load balancer before several.
type Endpoint struct {
	Name string
	// Call sends one GetTransactions request, and writes the body of a successful response to response.
	// It is called concurrently. Every error but a *RefusalError is retried.
	Call func(ctx context.Context, request []byte, response *bytes.Buffer) error
}

// RefusalError is an answer that a retry would not change.
type RefusalError struct{ Cause error }

func (e *RefusalError) Error() string { return e.Cause.Error() }

// Unwrap returns e.Cause.
func (e *RefusalError) Unwrap() error { return e.Cause }

const (
	// After hedgeDelay without an answer, a call is also sent to another endpoint, unless other calls are as slow.
	hedgeDelay         time.Duration = time.Second
	attemptTimeout     time.Duration = 30 * time.Second
	maxPendingAttempts int           = 3
	// The delay between a call's attempts doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay time.Duration = 10 * time.Millisecond
	maxRetryDelay time.Duration = time.Second
	// The time for which a failed endpoint is avoided doubles from minPenalty to maxPenalty.
	minPenalty time.Duration = time.Second
	maxPenalty time.Duration = 30 * time.Second

	warningInterval time.Duration = 5 * time.Second
)

var errNoAnswer = errors.New("no endpoint has answered")

// endpointPool sends each call to the least busy endpoint that has not failed lately.
type endpointPool struct {
	tableNames []string
	logger     *slog.Logger
	warnings   rate.Sometimes
	tasks      *sync.WaitGroup
	buffers    sync.Pool // of *bytes.Buffer

	// mutex guards the other fields, and the endpoints' states.
	mutex     sync.Mutex
	endpoints []*endpointState
	nextIndex int
	// recentLatency is a decaying maximum over the successful attempts.
	recentLatency time.Duration
}

type endpointState struct {
	Endpoint
	callCount    int
	penalty      time.Duration
	avoidedUntil time.Time
}

func newEndpointPool(config Config, tasks *sync.WaitGroup) *endpointPool {
	pool := &endpointPool{
		tableNames: config.TableNames, logger: config.Logger, tasks: tasks,
		warnings: rate.Sometimes{Interval: warningInterval},
		buffers:  sync.Pool{New: func() any { return new(bytes.Buffer) }},
	}
	for _, endpoint := range config.Endpoints {
		pool.endpoints = append(pool.endpoints, &endpointState{Endpoint: endpoint})
	}
	return pool
}

func (p *endpointPool) releasePage(used *page) { p.buffers.Put(used.body) }

// fetchPage retries until ctx ends or the call is refused. Without needsTransactions, it gets only the positions.
func (p *endpointPool) fetchPage(ctx context.Context, from, until string, needsTransactions bool) (*page, error) {
	request := schema.GetTransactionsRequest{TableNames: p.tableNames, From: from, Until: until}
	if !needsTransactions {
		request.Limit = new(int64)
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, nextAttempt := make(chan attemptResult, maxPendingAttempts), time.NewTimer(0)
	defer nextAttempt.Stop()
	var lastStartTime time.Time // It is zero after a failure.
	for pendingCount, delay, lastError := 0, minRetryDelay, errNoAnswer; ; {
		select {
		case <-nextAttempt.C:
			if remaining := time.Until(lastStartTime.Add(p.getUsualLatencyBound())); remaining > 0 {
				nextAttempt.Reset(remaining)
				continue
			}
			lastStartTime = time.Now()
			p.tasks.Go(func() { results <- p.sendAttempt(ctx, body) })
			pendingCount++
			if pendingCount < maxPendingAttempts {
				nextAttempt.Reset(hedgeDelay)
			}
		case result := <-results:
			if _, isRefused := errors.AsType[*RefusalError](result.err); result.err == nil || isRefused {
				return result.page, result.err
			}
			if ctx.Err() == nil {
				lastError = result.err
				p.warnings.Do(func() { p.logger.Warn("GetTransactions failed, and is retried", "error", result.err) })
			}
			nextAttempt.Reset(delay)
			pendingCount, delay, lastStartTime = pendingCount-1, min(2*delay, maxRetryDelay), time.Time{}
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ctx.Err(), lastError)
		}
	}
}

type attemptResult struct {
	page *page
	err  error
}

func (p *endpointPool) sendAttempt(ctx context.Context, body []byte) (result attemptResult) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	endpoint := p.acquireEndpoint()
	slowTimer := time.AfterFunc(hedgeDelay, func() { p.penalizeEndpoint(endpoint) })
	response, sendTime := p.buffers.Get().(*bytes.Buffer), time.Now()
	response.Reset()
	result.err = endpoint.Call(ctx, body, response)
	if result.err == nil {
		result.page, result.err = parsePage(response, sendTime)
	}
	if result.err != nil {
		result.err = fmt.Errorf("%s: %w", endpoint.Name, result.err)
		if !errors.Is(ctx.Err(), context.Canceled) {
			p.penalizeEndpoint(endpoint)
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	endpoint.callCount--
	if result.err == nil {
		p.recentLatency = max(time.Since(sendTime), p.recentLatency*7/8)
	}
	if isFast := slowTimer.Stop(); isFast && result.err == nil {
		endpoint.penalty, endpoint.avoidedUntil = 0, time.Time{}
	}
	return result
}

// getUsualLatencyBound returns the age below which an attempt is not hedged. Hedges would add to an overload.
func (p *endpointPool) getUsualLatencyBound() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return 3 * p.recentLatency
}

// acquireEndpoint takes turns among equal endpoints, so that a call tries all of them while all are avoided.
func (p *endpointPool) acquireEndpoint() *endpointState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, count := time.Now(), len(p.endpoints)
	p.nextIndex++
	best := p.endpoints[p.nextIndex%count]
	for offset := 1; offset < count; offset++ {
		other := p.endpoints[(p.nextIndex+offset)%count]
		isAvoided, isBestAvoided := now.Before(other.avoidedUntil), now.Before(best.avoidedUntil)
		if (isBestAvoided && !isAvoided) || (isAvoided == isBestAvoided && other.callCount < best.callCount) {
			best = other
		}
	}
	best.callCount++
	return best
}

// penalizeEndpoint counts the failures within one penalty once.
func (p *endpointPool) penalizeEndpoint(endpoint *endpointState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); !now.Before(endpoint.avoidedUntil) {
		endpoint.penalty = min(max(2*endpoint.penalty, minPenalty), maxPenalty)
		endpoint.avoidedUntil = now.Add(endpoint.penalty)
	}
}
