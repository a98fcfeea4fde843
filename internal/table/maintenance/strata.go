package maintenance

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// This file gives each large partition its own spans in the sample. Its rows may take far fewer stored
// bytes than the others, so its share of the bytes says little about its share of the rows.
//
// Partitions are spread by a hash. So a narrow part of the hash space that has many bytes has a large partition.

const (
	// The search follows the halves with over 1/searchWidth of the bytes, and so ends at depth 10 in a uniform table.
	searchWidth int = 700
	searchDepth int = 14
	// Up to maxPartitionCount partitions share partitionSpanCount spans. Each gets 1 to maxSharedSpanCount of them.
	maxPartitionCount  int     = 64
	partitionSpanCount float64 = 16
	maxSharedSpanCount float64 = 4
)

// sizedRange has the store's estimate of its bytes.
type sizedRange struct {
	kv.Range
	size float64
}

func estimateRange(ctx context.Context, store kv.Store, keyRange kv.Range) (sizedRange, error) {
	if keyRange.IsEmpty() {
		return sizedRange{Range: keyRange}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, bisectionTimeout)
	defer cancel()
	size, err := store.EstimateSize(ctx, keyRange)
	return sizedRange{keyRange, max(float64(size), minEstimatedBytes)}, err
}

// chooseSample returns the spans that stand for keyRange, which ends with its table's items.
func chooseSample(ctx context.Context, store kv.Store, keyRange kv.Range) (spans []sampledSpan, err error) {
	whole, err := estimateRange(ctx, store, keyRange)
	if err != nil {
		return nil, err
	}
	partitions, err := findLargePartitions(ctx, store, whole)
	if err != nil {
		return nil, err
	}
	minSpanCount := min(max(math.Floor(partitionSpanCount/float64(len(partitions))), 1), maxSharedSpanCount)
	gaps, freeSpanCount := []kv.Range{keyRange}, sampleSpanCount
	for _, partition := range partitions {
		gaps[len(gaps)-1].End = partition.Begin
		gaps = append(gaps, kv.Range{Begin: partition.End, End: keyRange.End})
		// A whole count of spans has no rounding error.
		spanCount := max(minSpanCount, math.Round(sampleSpanCount*partition.size/whole.size))
		freeSpanCount -= min(spanCount, partition.size/sampleSpanBytes)
		if partition.size <= spanCount*sampleSpanBytes {
			spans = append(spans, sampledSpan{partition.Range, 1})
			continue
		}
		spans, err = chooseSpans(ctx, store, partition.Range, interval{sampleOffset, sampleOffset + spanCount}, spans)
		if err != nil {
			return nil, err
		}
	}
	return chooseSpansOfGaps(ctx, store, gaps, max(freeSpanCount, partitionSpanCount), spans)
}

// chooseSpansOfGaps is chooseSpans with spanCount units, which gaps share in proportion to their sizes.
func chooseSpansOfGaps(
	ctx context.Context, store kv.Store, gaps []kv.Range, spanCount float64, spans []sampledSpan,
) (_ []sampledSpan, err error) {
	sized, totalSize := make([]sizedRange, len(gaps)), 0.0
	for index := 0; index < len(gaps) && err == nil; index++ {
		sized[index], err = estimateRange(ctx, store, gaps[index])
		totalSize += sized[index].size
	}
	units := interval{end: sampleOffset}
	for index := 0; index < len(gaps) && err == nil; index++ {
		units = interval{units.end, units.end + spanCount*sized[index].size/max(totalSize, 1)}
		spans, err = chooseSpans(ctx, store, gaps[index], units, spans)
	}
	return spans, err
}

// findLargePartitions returns disjoint ranges in key order, and none if the sample is all of whole.
func findLargePartitions(ctx context.Context, store kv.Store, whole sizedRange) ([]sizedRange, error) {
	if whole.size <= sampleSpanCount*sampleSpanBytes {
		return nil, nil
	}
	candidates, minSize := []sizedRange{whole}, max(whole.size/float64(searchWidth), sampleSpanBytes)
	for range searchDepth {
		var halves []sizedRange
		for _, candidate := range candidates {
			middle := kv.FindMidpoint(append(slices.Clip(candidate.Begin), 0), candidate.End) // The zero adds precision.
			for _, half := range []kv.Range{{Begin: candidate.Begin, End: middle}, {Begin: middle, End: candidate.End}} {
				sized, err := estimateRange(ctx, store, half)
				if err != nil {
					return nil, err
				}
				if sized.size > minSize {
					halves = append(halves, sized)
				}
			}
		}
		slices.SortStableFunc(halves, func(a, b sizedRange) int { return cmp.Compare(b.size, a.size) })
		candidates = halves[:min(len(halves), searchWidth)]
	}
	candidates = candidates[:min(len(candidates), maxPartitionCount)]
	slices.SortFunc(candidates, func(a, b sizedRange) int { return bytes.Compare(a.Begin, b.Begin) })
	return candidates, nil
}
