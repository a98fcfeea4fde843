package read

import (
	"bytes"
	"context"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// rowMerger reads one key range in each of several buckets, at one version, and
// returns the rows in the order that they would have in a single bucket.
type rowMerger struct {
	snapshot *kv.Snapshot
	// suffixOffset is the offset in a key of the first byte after its bucket.
	suffixOffset int
	// reads[i] is the part of bucket i's range that has not been read, and
	// results[i] holds its rows that were read but not yet returned.
	reads   []kv.RangeRead
	results []kv.RangeResult
}

// moveToBucket returns a range of bucket 0 as the same range of bucket.
func moveToBucket(keyRange kv.Range, bucketOffset, bucket int) kv.Range {
	// Adding also moves an End that is the start of the next bucket.
	begin, end := slices.Clone(keyRange.Begin), slices.Clone(keyRange.End)
	begin[bucketOffset] += uint8(bucket)
	end[bucketOffset] += uint8(bucket)
	return kv.Range{Begin: begin, End: end}
}

// readRows returns the next 1 to rowLimit rows, or none at the end. If it must
// read the store, it reads about as many bytes at most as getByteLimit returns.
func (m *rowMerger) readRows(ctx context.Context, rowLimit int, getByteLimit func() (int, error)) ([]kv.Row, error) {
	if m.results == nil || slices.ContainsFunc(m.results, hasUnreadRows) {
		byteLimit, err := getByteLimit()
		if err == nil {
			err = m.fillBuffers(ctx, rowLimit, byteLimit)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(m.results) == 1 {
		return m.takeRows(0, min(rowLimit, len(m.results[0].Rows))), nil
	}
	rows := make([]kv.Row, 0, min(rowLimit, 128))
	for len(rows) < rowLimit {
		bucket := m.findNextBucket()
		if bucket < 0 {
			break
		}
		rows = append(rows, m.takeRows(bucket, 1)...)
	}
	return rows, nil
}

func (m *rowMerger) takeRows(bucket, count int) []kv.Row {
	result := &m.results[bucket]
	rows := result.Rows[:count]
	result.Rows = result.Rows[count:]
	if m.needsRead(bucket) {
		m.reads[bucket] = m.reads[bucket].ResumeAfter(rows[count-1].Key)
	}
	return rows
}

// hasUnreadRows reports whether a bucket's next row is in the store, and not in result.
func hasUnreadRows(result kv.RangeResult) bool { return len(result.Rows) == 0 && result.More }

func (m *rowMerger) needsRead(bucket int) bool { return hasUnreadRows(m.results[bucket]) }

// findNextBucket returns the bucket of the next row, or -1 if there is none or
// it may be unread.
func (m *rowMerger) findNextBucket() int {
	next, nextSuffix := -1, []byte(nil)
	for bucket, result := range m.results {
		if m.needsRead(bucket) {
			return -1
		}
		if len(result.Rows) == 0 {
			continue
		}
		if suffix := result.Rows[0].Key[m.suffixOffset:]; next < 0 || (bytes.Compare(suffix, nextSuffix) > 0) == m.reads[0].Reverse {
			next, nextSuffix = bucket, suffix
		}
	}
	return next
}

// fillBuffers reads from every bucket whose next row is unknown.
func (m *rowMerger) fillBuffers(ctx context.Context, rowLimit, byteLimit int) (err error) {
	isFirstRead := m.results == nil
	if bucketCount := len(m.reads); isFirstRead && bucketCount > 1 {
		// Entries are spread by a hash, so a bucket rarely has much over its share.
		const spareRowCount = 3
		rowLimit, byteLimit = min(rowLimit, 2*rowLimit/bucketCount+spareRowCount), 3*byteLimit/(2*bucketCount)+1
	}
	var reads []kv.RangeRead
	for bucket, read := range m.reads {
		if isFirstRead || m.needsRead(bucket) {
			read.RowLimit, read.ByteLimit = min(rowLimit, maxRowsPerRead), byteLimit
			reads = append(reads, read)
		}
	}
	results, err := m.snapshot.GetRanges(ctx, reads)
	if err != nil || isFirstRead {
		m.results = slices.Clone(results)
		return err
	}
	for bucket := range m.results {
		if m.needsRead(bucket) {
			m.results[bucket], results = results[0], results[1:]
		}
	}
	return nil
}
