// Package metadata stores small JSON values behind a format byte: descriptors of tables and
// streams, the states of jobs and of the backup, and the copies of the store's clock resets.
package metadata

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const formatVersion = 1

// ErrValueTooLarge means that an encoded value exceeds kv.MaxValueSize.
var ErrValueTooLarge = errors.New("metadata: value too large")

// DecodeValue parses a value that WriteValue stored.
func DecodeValue[T any](encoded []byte) (*T, error) {
	value := new(T)
	if len(encoded) == 0 {
		return nil, fmt.Errorf("empty %T: %w", value, corruption.ErrCorrupt)
	}
	if encoded[0] != formatVersion {
		return nil, fmt.Errorf("%T: %w", value, corruption.NewVersionError(int(encoded[0])))
	}
	if err := json.Unmarshal(encoded[1:], value); err != nil {
		return nil, fmt.Errorf("%T: %w: %w", value, corruption.ErrCorrupt, err)
	}
	return value, nil
}

// EncodeValue returns the stored form of value.
func EncodeValue(value any) ([]byte, error) {
	body, err := json.Marshal(value)
	if err != nil {
		return nil, fmt.Errorf("metadata: encode %T: %w", value, err)
	}
	if len(body) >= kv.MaxValueSize {
		return nil, fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrValueTooLarge, len(body)+1, kv.MaxValueSize)
	}
	return append([]byte{formatVersion}, body...), nil
}

// ReadValue reads and decodes key. It returns nil if key is absent.
func ReadValue[T any](ctx context.Context, transaction *kv.Transaction, key []byte) (*T, error) {
	values, err := transaction.Get(ctx, key)
	if err != nil || values[0] == nil {
		return nil, err
	}
	DetachIfLarge(ctx, len(values[0]))
	value, err := DecodeValue[T](values[0])
	return value, keys.LocateError(err, key)
}

const (
	// Most lists are short, and the store treats a scan that may exceed firstScanBytes as a bulk read.
	firstScanBytes = 32 << 10
	// Decoding over maxLoopDecodeBytes would delay the other calls of an event loop.
	maxLoopDecodeBytes = 8 << 10
)

// DetachIfLarge moves the call off its event loop if it will decode over maxLoopDecodeBytes.
func DetachIfLarge(ctx context.Context, byteCount int) {
	if byteCount > maxLoopDecodeBytes {
		eventloop.Detach(ctx)
	}
}

// ReadRows returns the rows of read, which has no ByteLimit, for DecodeValue.
func ReadRows(ctx context.Context, transaction *kv.Transaction, read kv.RangeRead) ([]kv.Row, error) {
	firstRead := read
	firstRead.ByteLimit = firstScanBytes
	first, err := transaction.GetRange(ctx, firstRead)
	byteCount := 0
	for _, row := range first.Rows {
		byteCount += len(row.Key) + len(row.Value)
	}
	DetachIfLarge(ctx, byteCount)
	if err != nil || !first.More || len(first.Rows) == read.RowLimit {
		return first.Rows, err
	}
	read.RowLimit = max(read.RowLimit-len(first.Rows), 0)
	rest, err := transaction.GetRange(ctx, read.ResumeAfter(first.Rows[len(first.Rows)-1].Key))
	return slices.Concat(first.Rows, rest.Rows), err
}

// ReadValues scans a range and decodes its values.
func ReadValues[T any](ctx context.Context, transaction *kv.Transaction, read kv.RangeRead) ([]*T, error) {
	rows, err := ReadRows(ctx, transaction, read)
	if err != nil {
		return nil, err
	}
	values := make([]*T, len(rows))
	for i, row := range rows {
		values[i], err = DecodeValue[T](row.Value)
		if err != nil {
			return nil, keys.LocateError(err, row.Key)
		}
	}
	return values, nil
}

// WriteValue encodes value and stores it under key.
func WriteValue(transaction *kv.Transaction, key []byte, value any) error {
	encoded, err := EncodeValue(value)
	if err == nil {
		transaction.Write(kv.Set(key, encoded))
	}
	return err
}
