package maintenance

import (
	"bytes"
	"context"
	"math"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// This file samples a key range by its stored bytes, so that it meets a large partition in proportion to its size.
//
// The range has an interval of sampleSpanCount units. Each bisection of its keys divides the interval
// by the store's estimates of the two halves, and only a half whose interval contains an integer is
// followed. So a span is read with a probability equal to its interval's length, and counts with the
// inverse. A wrong estimate of the store adds variance, but no bias.

const (
	sampleSpanCount float64 = 48
	// sampleSpanBytes is a few blocks, which are the resolution of an estimate.
	sampleSpanBytes float64 = 128 << 10
	// minEstimatedBytes keeps a chance for the rows that an estimate lacks.
	minEstimatedBytes float64 = sampleSpanBytes / 16
	// sampleOffset is fixed, so that an unchanged table keeps its figures.
	sampleOffset     float64       = math.Phi - 1
	bisectionTimeout time.Duration = 30 * time.Second
)

// sampledSpan stands for weight times its rows.
type sampledSpan struct {
	kv.Range
	weight float64
}

// interval is a part of the sample, in spans.
type interval struct{ begin, end float64 }

// chooseSpans appends to spans the parts of keyRange that units selects.
func chooseSpans(ctx context.Context, store kv.Store, keyRange kv.Range, units interval, spans []sampledSpan) ([]sampledSpan, error) {
	if math.Floor(units.begin) == math.Floor(units.end) {
		return spans, nil
	}
	halves, sizes, err := bisectRange(ctx, store, keyRange)
	if err != nil {
		return nil, err
	}
	length := units.end - units.begin
	if sizes[0]+sizes[1] <= sampleSpanBytes*max(length, 1) {
		return append(spans, sampledSpan{keyRange, 1 / min(length, 1)}), nil
	}
	middle := units.begin + length*sizes[0]/(sizes[0]+sizes[1])
	spans, err = chooseSpans(ctx, store, halves[0], interval{units.begin, middle}, spans)
	if err != nil {
		return nil, err
	}
	return chooseSpans(ctx, store, halves[1], interval{middle, units.end}, spans)
}

// bisectRange divides keyRange midway between its first and last row. The sizes are 0 if it has fewer than two rows.
func bisectRange(ctx context.Context, store kv.Store, keyRange kv.Range) (halves [2]kv.Range, sizes [2]float64, err error) {
	ctx, cancel := context.WithTimeout(ctx, bisectionTimeout)
	defer cancel()
	var ends []kv.RangeResult
	err = kv.RunTransaction(ctx, store, kv.PriorityBackground, func(transaction *kv.Transaction) (err error) {
		reads := []kv.RangeRead{{Range: keyRange, RowLimit: 1}, {Range: keyRange, RowLimit: 1, Reverse: true}}
		ends, err = store.GetRanges(ctx, transaction.At.Version, reads)
		return err
	})
	if err != nil || len(ends[0].Rows) == 0 || bytes.Equal(ends[0].Rows[0].Key, ends[1].Rows[0].Key) {
		return halves, sizes, err
	}
	first, last := ends[0].Rows[0].Key, ends[1].Rows[0].Key
	middle := kv.FindMidpoint(first, last)
	halves = [2]kv.Range{{Begin: first, End: middle}, {Begin: middle, End: kv.KeyAfter(last)}}
	for index, half := range halves {
		sized, err := estimateRange(ctx, store, half)
		if err != nil {
			return halves, sizes, err
		}
		sizes[index] = sized.size
	}
	return halves, sizes, nil
}
