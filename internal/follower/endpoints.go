package follower

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// Endpoint is an API node, or a load balancer before several.
type Endpoint struct {
	Name string
	// Call sends one request, and writes the body of a successful response to response.
	// It is called concurrently. Every error but a *RefusalError is retried.
	Call func(ctx context.Context, operation string, request []byte, response *bytes.Buffer) error
}

// RefusalError is an error of an endpoint or a sink that a retry would not change.
type RefusalError struct {
	Cause error
	// Code is the error code of an API node's response, or empty.
	Code string
	// IsLocal is set if another endpoint may accept the call. Such a refusal is final once every endpoint has given one.
	IsLocal bool
}

// RefusalErrorf is fmt.Errorf for a *RefusalError.
func RefusalErrorf(format string, arguments ...any) error {
	return &RefusalError{Cause: fmt.Errorf(format, arguments...)}
}

// IsRefusal reports whether err wraps a *RefusalError.
func IsRefusal(err error) bool {
	_, isRefusal := errors.AsType[*RefusalError](err)
	return isRefusal
}

func (e *RefusalError) Error() string { return e.Cause.Error() }

// Unwrap returns e.Cause.
func (e *RefusalError) Unwrap() error { return e.Cause }

const (
	// After hedgeDelay without an answer, a call is also sent to another endpoint, unless other calls are as slow.
	hedgeDelay time.Duration = time.Second
	// A few calls are hedged from minHedgeDelay on, since the feed waits for its slowest page.
	minHedgeDelay time.Duration = 200 * time.Millisecond
	// attemptTimeout bounds the time without a byte of the response.
	attemptTimeout     time.Duration = 30 * time.Second
	maxPendingAttempts int           = 3
	hedgesPerPage      float64       = 0.05
	maxHedgeCredit     float64       = 32
	// The delay between a call's attempts doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay time.Duration = 10 * time.Millisecond
	maxRetryDelay time.Duration = time.Second
	// The time for which a failed endpoint is avoided doubles from minPenalty to maxPenalty.
	minPenalty time.Duration = time.Second
	maxPenalty time.Duration = 30 * time.Second

	warningInterval time.Duration = 5 * time.Second

	getTransactions string = "GetTransactions"
	noLimit         int64  = math.MaxInt32
)

var errNoAnswer = errors.New("no endpoint has answered")

// Client sends each call to the least busy endpoint that has not failed lately. It is safe for concurrent use.
type Client struct {
	tableNames      []string
	targetPageBytes float64
	logger          *slog.Logger
	warnings        rate.Sometimes
	attempts        sync.WaitGroup
	buffers         sync.Pool // of *bytes.Buffer
	hasLargePages   atomic.Bool

	// mutex guards the other fields, and the endpoints' states.
	mutex     sync.Mutex
	endpoints []*endpointState
	nextIndex int
	// recentLatency is a decaying maximum over the successful attempts, and meanLatency a decaying mean.
	recentLatency, meanLatency time.Duration
	// hedgeCredit grows with each page, and is spent on the hedges of calls that are slower than the mean.
	hedgeCredit float64
}

type endpointState struct {
	Endpoint
	callCount    int
	penalty      time.Duration
	avoidedUntil time.Time
}

// NewClient returns a client of config.Endpoints.
func NewClient(config Config) *Client {
	client := &Client{
		tableNames: config.TableNames, targetPageBytes: defaultTargetPageBytes, logger: config.Logger,
		warnings: rate.Sometimes{Interval: warningInterval},
		buffers:  sync.Pool{New: func() any { return new(bytes.Buffer) }},
	}
	for _, endpoint := range config.Endpoints {
		client.endpoints = append(client.endpoints, &endpointState{Endpoint: endpoint})
	}
	return client
}

// Close waits for the canceled attempts of calls that have returned.
func (c *Client) Close() { c.attempts.Wait() }

// CallOperation retries until ctx ends or the call is refused. Several attempts may take effect, in any order.
func (c *Client) CallOperation(ctx context.Context, operation string, input, output any) error {
	result := c.sendCall(ctx, operation, input)
	if result.err != nil {
		return result.err
	}
	defer c.buffers.Put(result.body)
	return json.Unmarshal(result.body.Bytes(), output)
}

func (c *Client) releasePage(used *page) { c.buffers.Put(used.body) }

// fetchPage retries like CallOperation. until may be empty, and limit bounds the transactions.
func (c *Client) fetchPage(ctx context.Context, from, until string, limit int64) (*page, error) {
	request := schema.GetTransactionsRequest{TableNames: c.tableNames, From: from, Until: until, Limit: &limit}
	result := c.sendCall(ctx, getTransactions, request)
	return result.page, result.err
}

func (c *Client) sendCall(ctx context.Context, operation string, input any) attemptResult {
	body, err := json.Marshal(input)
	if err != nil {
		return attemptResult{err: err}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, nextAttempt := make(chan attemptResult, maxPendingAttempts), time.NewTimer(0)
	defer nextAttempt.Stop()
	var lastStartTime time.Time // It is zero after a failure.
	var readTime atomic.Pointer[time.Time]
	var refusingEndpoints []*endpointState
	for pendingCount, delay, lastError := 0, minRetryDelay, errNoAnswer; ; {
		select {
		case <-nextAttempt.C:
			if remaining := c.reserveHedge(lastStartTime, readTime.Load()); remaining > 0 {
				nextAttempt.Reset(remaining)
				continue
			}
			lastStartTime = time.Now()
			c.attempts.Go(func() { results <- c.sendAttempt(ctx, operation, body, &readTime) })
			pendingCount++
			if pendingCount < maxPendingAttempts {
				nextAttempt.Reset(minHedgeDelay)
			}
		case result := <-results:
			refusal, isRefusal := errors.AsType[*RefusalError](result.err)
			if isRefusal && !slices.Contains(refusingEndpoints, result.endpoint) {
				refusingEndpoints = append(refusingEndpoints, result.endpoint)
			}
			if result.err == nil || (isRefusal && (!refusal.IsLocal || len(refusingEndpoints) == len(c.endpoints))) {
				return result
			}
			if ctx.Err() == nil {
				lastError = result.err
				c.warnings.Do(func() { c.logger.Warn(operation+" failed, and is retried", "error", result.err) })
			}
			nextAttempt.Reset(delay)
			pendingCount, delay, lastStartTime = pendingCount-1, min(2*delay, maxRetryDelay), time.Time{}
		case <-ctx.Done():
			return attemptResult{err: fmt.Errorf("%w: %w", ctx.Err(), lastError)}
		}
	}
}

type attemptResult struct {
	body *bytes.Buffer
	// page is nil unless the operation is getTransactions.
	page     *page
	endpoint *endpointState
	err      error
}

func (c *Client) sendAttempt(
	ctx context.Context, operation string, body []byte, readTime *atomic.Pointer[time.Time],
) (result attemptResult) {
	ctx, stop := watchProgress(ctx, readTime)
	defer stop()
	endpoint := c.acquireEndpoint()
	result.endpoint = endpoint
	slowTimer := time.AfterFunc(hedgeDelay, func() { c.penalizeEndpoint(endpoint) })
	response, sendTime := c.buffers.Get().(*bytes.Buffer), time.Now()
	response.Reset()
	// Page faults dominate a feed's start. Growth by doubling, or Buffer.Grow, would touch twice the memory.
	if size := int(2 * c.targetPageBytes); c.hasLargePages.Load() && response.Cap() < size {
		response = bytes.NewBuffer(make([]byte, 0, size))
	}
	result.body, result.err = response, endpoint.Call(ctx, operation, body, response)
	if result.err == nil && operation == getTransactions {
		result.page, result.err = parsePage(response, sendTime)
		if float64(response.Len()) > c.targetPageBytes/2 {
			c.hasLargePages.Store(true)
		}
	}
	if result.err != nil {
		c.buffers.Put(response)
		result.err = fmt.Errorf("%s: %w", endpoint.Name, result.err)
		if !errors.Is(context.Cause(ctx), context.Canceled) {
			c.penalizeEndpoint(endpoint)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	endpoint.callCount--
	if result.err == nil {
		latency := time.Since(sendTime)
		c.recentLatency = max(latency, c.recentLatency*7/8)
		c.meanLatency = (latency + 15*cmp.Or(c.meanLatency, latency)) / 16
		if result.page != nil && len(result.page.transactions) > 0 {
			c.hedgeCredit = min(c.hedgeCredit+hedgesPerPage, maxHedgeCredit)
		}
	}
	if isFast := slowTimer.Stop(); isFast && result.err == nil {
		endpoint.penalty, endpoint.avoidedUntil = 0, time.Time{}
	}
	return result
}

// reserveHedge returns the time to wait before asking again, or at most 0 if the attempt from startTime may be hedged.
// Unlimited hedges would add to an overload. readTime is nil, or when the call last received a part of a response.
func (c *Client) reserveHedge(startTime time.Time, readTime *time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	remaining := time.Until(startTime.Add(max(3*c.recentLatency, hedgeDelay)))
	if readTime != nil { // Over a slow link, a copy would only delay the response that is arriving.
		remaining = max(remaining, min(time.Until(readTime.Add(hedgeDelay)), time.Until(startTime.Add(attemptTimeout))))
	}
	if remaining > 0 && c.hedgeCredit >= 1 && time.Since(startTime) > 3*c.meanLatency {
		c.hedgeCredit--
		return 0
	}
	return min(remaining, minHedgeDelay/4)
}

// acquireEndpoint takes turns among equal endpoints, so that a call tries all of them while all are avoided.
func (c *Client) acquireEndpoint() *endpointState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, count := time.Now(), len(c.endpoints)
	c.nextIndex++
	best := c.endpoints[c.nextIndex%count]
	for offset := 1; offset < count; offset++ {
		other := c.endpoints[(c.nextIndex+offset)%count]
		isAvoided, isBestAvoided := now.Before(other.avoidedUntil), now.Before(best.avoidedUntil)
		if (isBestAvoided && !isAvoided) || (isAvoided == isBestAvoided && other.callCount < best.callCount) {
			best = other
		}
	}
	best.callCount++
	return best
}

// penalizeEndpoint counts the failures within one penalty once.
func (c *Client) penalizeEndpoint(endpoint *endpointState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); !now.Before(endpoint.avoidedUntil) {
		endpoint.penalty = min(max(2*endpoint.penalty, minPenalty), maxPenalty)
		endpoint.avoidedUntil = now.Add(endpoint.penalty)
	}
}
