//go:build fdb

package fdb

import (
	"context"
	"time"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/fdb/inflight"
)

const readRetryDelay = 10 * time.Millisecond

// runRead repeats body after transient errors until ctx ends.
func (s *Store) runRead(ctx context.Context, body func(foundationdb.Transaction) error) error {
	for {
		err := s.runAttempt(ctx, body)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return translateError(ctx.Err(), kv.ErrUnavailable)
		}
		if !isTransient(err) {
			return translateError(err, kv.ErrUnavailable)
		}
		time.Sleep(readRetryDelay)
	}
}

// Get implements kv.Store.
func (s *Store) Get(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	return inflight.RunInParts(ctx, s.readLimiter, 1, keys, func(part [][]byte) ([][]byte, error) { return s.readKeys(ctx, version, part) })
}

// readKeys requests all keys before it waits for any.
func (s *Store) readKeys(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	values := make([][]byte, len(keys))
	futures := make([]foundationdb.FutureByteSlice, len(keys))
	err := s.runRead(ctx, func(transaction foundationdb.Transaction) (err error) {
		transaction.SetReadVersion(int64(version))
		for i, key := range keys {
			futures[i] = transaction.Snapshot().Get(s.encodeKey(key))
		}
		for i, future := range futures {
			values[i], err = future.Get()
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return values, nil
}

// GetRanges implements kv.Store.
func (s *Store) GetRanges(ctx context.Context, version kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	return inflight.RunInParts(ctx, s.readLimiter, rangeReadWeight, reads, func(part []kv.RangeRead) ([]kv.RangeResult, error) {
		return s.readRanges(ctx, version, part)
	})
}

// readRanges starts all scans before it waits for any.
func (s *Store) readRanges(ctx context.Context, version kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	results := make([]kv.RangeResult, len(reads))
	iterators := make([]*foundationdb.RangeIterator, len(reads))
	err := s.runRead(ctx, func(transaction foundationdb.Transaction) (err error) {
		transaction.SetReadVersion(int64(version))
		for i, read := range reads {
			if !read.IsEmpty() {
				options := foundationdb.RangeOptions{Limit: read.RowLimit, Reverse: read.Reverse, Mode: foundationdb.StreamingModeWantAll}
				iterators[i] = transaction.Snapshot().GetRange(s.encodeRange(read.Range), options).Iterator()
			}
		}
		for i, iterator := range iterators {
			if iterator == nil {
				continue
			}
			results[i], err = s.collectRows(iterator, reads[i])
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return results, nil
}

// EstimateSize implements kv.Store.
func (s *Store) EstimateSize(ctx context.Context, keyRange kv.Range) (size int64, err error) {
	if keyRange.IsEmpty() {
		return 0, nil
	}
	err = s.runRead(ctx, func(transaction foundationdb.Transaction) (err error) {
		size, err = transaction.GetEstimatedRangeSizeBytes(s.encodeRange(keyRange)).Get()
		return err
	})
	return size, err
}

// collectRows applies read.ByteLimit itself, since the bindings do not expose one.
func (s *Store) collectRows(iterator *foundationdb.RangeIterator, read kv.RangeRead) (kv.RangeResult, error) {
	var result kv.RangeResult
	for byteCount := 0; !result.More && iterator.Advance(); {
		pair, err := iterator.Get()
		if err != nil {
			return kv.RangeResult{}, err
		}
		row := kv.Row{Key: pair.Key[len(s.keyPrefix):], Value: pair.Value}
		result.Rows = append(result.Rows, row)
		byteCount += len(row.Key) + len(row.Value)
		result.More = len(result.Rows) == read.RowLimit || (read.ByteLimit > 0 && byteCount >= read.ByteLimit)
	}
	return result, nil
}
