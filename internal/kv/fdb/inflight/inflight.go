// Package inflight bounds the requests that are pending in FoundationDB's client library,
// whose memory admission control cannot count. It builds without FoundationDB.
package inflight

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// maxQueueTime leaves an admitted request most of its deadline. With no limit, requests
// under overload would start just before their deadline, and none would complete.
const maxQueueTime = time.Second

// minPartCount is the number of the largest parts of RunInParts that fit in a Limiter.
const minPartCount = 16

// Limiter admits requests in the order of their arrival.
type Limiter struct {
	permits  *semaphore.Weighted
	capacity int64
}

// NewLimiter returns a Limiter for requests whose weights add up to at most capacity.
func NewLimiter(capacity int64) *Limiter {
	return &Limiter{semaphore.NewWeighted(capacity), capacity}
}

// acquirePermits returns kv.ErrOverloaded after maxQueueTime, and kv.ErrUnavailable if ctx ends
// first. A request whose weight exceeds the capacity runs alone.
func (l *Limiter) acquirePermits(ctx context.Context, weight int) (permitCount int64, err error) {
	permitCount = min(int64(weight), l.capacity)
	if l.permits.TryAcquire(permitCount) {
		return permitCount, nil
	}
	queueContext, cancel := context.WithTimeout(ctx, maxQueueTime)
	defer cancel()
	switch err := l.permits.Acquire(queueContext, permitCount); {
	case err == nil:
		return permitCount, nil
	case ctx.Err() != nil:
		return 0, wrapContextError(ctx)
	default:
		return 0, fmt.Errorf("%w: earlier requests to FoundationDB were still pending after %v", kv.ErrOverloaded, maxQueueTime)
	}
}

// Run calls request once its weight fits.
func Run[Result any](ctx context.Context, limiter *Limiter, weight int, request func() (Result, error)) (result Result, err error) {
	permitCount, err := limiter.acquirePermits(ctx, weight)
	if err != nil {
		return result, err
	}
	defer limiter.permits.Release(permitCount)
	return request()
}

// RunInParts passes reads to request through Run, in consecutive parts that each take at most
// 1/minPartCount of the capacity. So a large request that gets no answer leaves room for others.
func RunInParts[Read, Result any](ctx context.Context, limiter *Limiter, readWeight int, reads []Read, request func([]Read) ([]Result, error)) ([]Result, error) {
	results := make([]Result, 0, len(reads))
	for part := range slices.Chunk(reads, max(1, int(limiter.capacity)/minPartCount/readWeight)) {
		partResults, err := Run(ctx, limiter, readWeight*len(part), func() ([]Result, error) { return request(part) })
		if err != nil {
			return nil, err
		}
		results = append(results, partResults...)
	}
	return results, nil
}

// RunDetached calls a request of weight 1 that cannot be withdrawn, once it fits. It returns
// kv.ErrUnavailable when ctx ends, but the request counts until it returns too.
func RunDetached[Result any](ctx context.Context, limiter *Limiter, request func() (Result, error)) (result Result, err error) {
	if err := limiter.permits.Acquire(ctx, 1); err != nil {
		return result, wrapContextError(ctx)
	}
	return awaitDetached(ctx, limiter, 1, kv.ErrUnavailable, request)
}

// RunCommit calls send once its weight fits, and then the function that send returns. It returns
// kv.ErrUnknownOutcome if ctx ends after send, but the commit counts until that function returns too.
func RunCommit[Result any](ctx context.Context, limiter *Limiter, weight int, send func() (awaitReply func() (Result, error), err error)) (result Result, err error) {
	if ctx.Err() != nil {
		return result, wrapContextError(ctx)
	}
	permitCount, err := limiter.acquirePermits(ctx, weight)
	if err != nil {
		return result, err
	}
	awaitReply, err := send()
	if err != nil {
		limiter.permits.Release(permitCount)
		return result, err
	}
	return awaitDetached(ctx, limiter, permitCount, kv.ErrUnknownOutcome, awaitReply)
}

// awaitDetached releases permitCount when request returns. It returns timeoutClass if ctx ends first.
func awaitDetached[Result any](ctx context.Context, limiter *Limiter, permitCount int64, timeoutClass error, request func() (Result, error)) (Result, error) {
	var zero, result Result
	done := make(chan error, 1)
	go func() {
		defer limiter.permits.Release(permitCount)
		var err error
		result, err = request()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, fmt.Errorf("%w: %w", timeoutClass, ctx.Err())
	}
}

func wrapContextError(ctx context.Context) error {
	return fmt.Errorf("%w: %w", kv.ErrUnavailable, ctx.Err())
}
