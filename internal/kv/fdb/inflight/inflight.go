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

// Run calls request once its weight fits. It returns kv.ErrOverloaded after maxQueueTime, and
// kv.ErrUnavailable if ctx ends first. A request whose weight exceeds the capacity runs alone.
func Run[Result any](ctx context.Context, limiter *Limiter, weight int, request func() (Result, error)) (result Result, err error) {
	permitCount := min(int64(weight), limiter.capacity)
	if !limiter.permits.TryAcquire(permitCount) {
		queueContext, cancel := context.WithTimeout(ctx, maxQueueTime)
		defer cancel()
		switch err := limiter.permits.Acquire(queueContext, permitCount); {
		case err == nil:
		case ctx.Err() != nil:
			return result, wrapContextError(ctx)
		default:
			return result, fmt.Errorf("%w: earlier requests to FoundationDB were still pending after %v", kv.ErrOverloaded, maxQueueTime)
		}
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
func RunDetached[Result any](ctx context.Context, limiter *Limiter, request func() (Result, error)) (Result, error) {
	var zero, result Result
	if err := limiter.permits.Acquire(ctx, 1); err != nil {
		return zero, wrapContextError(ctx)
	}
	done := make(chan error, 1)
	go func() {
		defer limiter.permits.Release(1)
		var err error
		result, err = request()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, wrapContextError(ctx)
	}
}

func wrapContextError(ctx context.Context) error {
	return fmt.Errorf("%w: %w", kv.ErrUnavailable, ctx.Err())
}
