package storage

import (
	"bytes"
	"math/big"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// minSplitBytes is a few blocks, the resolution of Pebble's size estimate.
	minSplitBytes = 16 << 10
	// Sizes change only with flushes and compactions, so most periods reuse them.
	periodsPerSizeEstimate = 2
	maxBisectionSteps      = 48
)

// updateSize estimates the flushed size of the range. It searches for a new
// split key whenever that has changed by a quarter.
func (r *rangeLoad) updateSize(database *engine) {
	if r.periodCount%periodsPerSizeEstimate != 1 {
		return
	}
	estimate, err := database.EstimateDiskUsage(r.bounds.Begin, r.bounds.End)
	if err != nil {
		return // Pebble reports corruption to its event listener
	}
	size := int64(estimate)
	r.report.Bytes = size
	if size < minSplitBytes {
		r.report.SizeSplitKey, r.bytesAtSplitSearch = nil, 0
	} else if change := size - r.bytesAtSplitSearch; max(change, -change) > r.bytesAtSplitSearch/4 {
		r.report.SizeSplitKey, r.bytesAtSplitSearch = findSizeSplitKey(database, r.bounds, estimate), size
	}
}

// findSizeSplitKey returns nil if the range is below the resolution of the
// estimate, which counts a block of each file around the median in both halves.
func findSizeSplitKey(database *engine, bounds kv.Range, totalBytes uint64) []byte {
	median := findMedianKey(database, bounds, totalBytes)
	if sharedBytes, err := database.EstimateDiskUsage(median, median); err != nil || sharedBytes > totalBytes/2 {
		return nil
	}
	return median
}

// findMedianKey returns the key of a row, other than the first, with about half
// of totalBytes below it. It returns nil if there is no such row.
func findMedianKey(database *engine, bounds kv.Range, totalBytes uint64) []byte {
	iterator, err := database.NewIter(nil)
	if err != nil {
		return nil
	}
	defer iterator.Close()
	if setBounds(iterator, bounds); !iterator.First() {
		return nil
	}
	low := bytes.Clone(iterator.Key())
	if !iterator.Last() {
		return nil
	}
	high := bytes.Clone(iterator.Key())
	var median []byte
	for range maxBisectionSteps {
		middle := kv.KeyAfter(getMidpoint(low, high))
		if bytes.Compare(low, high) >= 0 || !iterator.SeekGE(middle) {
			break
		}
		median = bytes.Clone(iterator.Key())
		switch lowerBytes, err := database.EstimateDiskUsage(bounds.Begin, median); {
		case err == nil && lowerBytes < totalBytes*45/100:
			low = median
		case err == nil && lowerBytes > totalBytes*55/100 && iterator.SeekLT(middle):
			high = bytes.Clone(iterator.Key())
		default:
			return median
		}
	}
	return median
}

// getMidpoint returns the mean of two keys, read as base-256 fractions.
func getMidpoint(low, high []byte) []byte {
	length := max(len(low), len(high)) + 1
	sum := new(big.Int)
	for _, key := range [][]byte{low, high} {
		value := new(big.Int).SetBytes(key)
		sum.Add(sum, value.Lsh(value, uint(8*(length-len(key)))))
	}
	return sum.Rsh(sum, 1).FillBytes(make([]byte, length))
}
