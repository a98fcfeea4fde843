package storage

import (
	"bytes"
	"math/big"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/lsm"
)

const (
	// minSplitBytes is a few blocks, the resolution of the size estimate.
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
	runs := database.AcquireRuns()
	defer runs.ReleaseReference()
	size, err := runs.EstimateSize(r.bounds)
	if err != nil {
		return // a read or compaction of the same table reports the error
	}
	r.report.Bytes = size
	if size < minSplitBytes {
		r.report.SizeSplitKey, r.bytesAtSplitSearch = nil, 0
	} else if change := size - r.bytesAtSplitSearch; max(change, -change) > r.bytesAtSplitSearch/4 {
		r.report.SizeSplitKey, r.bytesAtSplitSearch = findSizeSplitKey(runs, r.bounds, size), size
	}
}

// findSizeSplitKey returns nil if the range is below the resolution of the
// estimate, which counts a block of each file around the median in both halves.
func findSizeSplitKey(runs *lsm.RunSet, bounds kv.Range, totalBytes int64) []byte {
	median := findMedianKey(runs, bounds, totalBytes)
	if sharedBytes, err := runs.EstimateSize(kv.Range{Begin: median, End: kv.KeyAfter(median)}); err != nil || sharedBytes > totalBytes/2 {
		return nil
	}
	return median
}

// findMedianKey returns the key of a row, other than the first, with about half
// of totalBytes below it. It returns nil if there is no such row.
func findMedianKey(runs *lsm.RunSet, bounds kv.Range, totalBytes int64) []byte {
	var iterator lsm.Iterator
	iterator.SetSnapshot(&lsm.Snapshot{Runs: runs})
	seekRow := func(begin, end []byte, isReverse bool) bool {
		iterator.StartScan(kv.Range{Begin: begin, End: end}, isReverse)
		return iterator.ReadRow()
	}
	if !seekRow(bounds.Begin, bounds.End, false) {
		return nil
	}
	low := bytes.Clone(iterator.Key)
	if !seekRow(bounds.Begin, bounds.End, true) {
		return nil
	}
	high := bytes.Clone(iterator.Key)
	var median []byte
	for range maxBisectionSteps {
		middle := kv.KeyAfter(getMidpoint(low, high))
		if bytes.Compare(low, high) >= 0 || !seekRow(middle, bounds.End, false) {
			break
		}
		median = bytes.Clone(iterator.Key)
		switch lowerBytes, err := runs.EstimateSize(kv.Range{Begin: bounds.Begin, End: median}); {
		case err == nil && lowerBytes < totalBytes*45/100:
			low = median
		case err == nil && lowerBytes > totalBytes*55/100 && seekRow(bounds.Begin, middle, true):
			high = bytes.Clone(iterator.Key)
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
