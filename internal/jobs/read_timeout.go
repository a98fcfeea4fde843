package jobs

import (
	"context"
	"errors"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// ReadTimeout bounds one read of a job. It exceeds the lifetime of the read's version.
const ReadTimeout = 3 * kv.TransactionLifetime

// ErrReadTimeout is the error of a read that has reached ReadTimeout.
var ErrReadTimeout = fmt.Errorf("%w: a read got no reply in %s: %w", kv.ErrUnavailable, ReadTimeout, context.DeadlineExceeded)

// LimitReadDuration returns the store that jobs must use. Its reads fail with ErrReadTimeout, after
// a call of onTimeout, which may be nil. Otherwise a node that reaches the range of a job's row, but
// not that of its data, would renew the lease for ever. Versions and commits use the renewal's servers.
func LimitReadDuration(store kv.Store, onTimeout func()) kv.Store {
	return &timeoutStore{Store: store, onTimeout: onTimeout}
}

// isStoreTimeout reports whether err is that of a store call that reached a deadline.
func isStoreTimeout(err error) bool {
	return errors.Is(err, kv.ErrUnavailable) && errors.Is(err, context.DeadlineExceeded)
}

type timeoutStore struct {
	kv.Store
	onTimeout func()
}

func runRead[Result any](ctx context.Context, store *timeoutStore, read func(context.Context) (Result, error)) (Result, error) {
	readContext, cancel := context.WithTimeoutCause(ctx, ReadTimeout, ErrReadTimeout)
	defer cancel()
	result, err := read(readContext)
	if err == nil || !errors.Is(context.Cause(readContext), ErrReadTimeout) {
		return result, err
	}
	if store.onTimeout != nil {
		store.onTimeout()
	}
	return result, ErrReadTimeout
}

func (s *timeoutStore) Get(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	return runRead(ctx, s, func(ctx context.Context) ([][]byte, error) { return s.Store.Get(ctx, version, keys) })
}

func (s *timeoutStore) GetRanges(ctx context.Context, version kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	return runRead(ctx, s, func(ctx context.Context) ([]kv.RangeResult, error) { return s.Store.GetRanges(ctx, version, reads) })
}

func (s *timeoutStore) GetLargeValues(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	return runRead(ctx, s, func(ctx context.Context) ([][]byte, error) {
		return s.Store.GetCapabilities().BulkReader.GetLargeValues(ctx, version, keys)
	})
}

// GetCapabilities omits the FreshReader, whose reads would have no timeout.
func (s *timeoutStore) GetCapabilities() kv.Capabilities {
	offered := s.Store.GetCapabilities()
	offered.FreshReader = nil
	if offered.BulkReader != nil {
		offered.BulkReader = s
	}
	return offered
}
