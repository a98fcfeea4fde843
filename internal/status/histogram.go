package status

import (
	"maps"
	"math"
	"slices"

	dto "github.com/prometheus/client_model/go"
)

// bucketsPerDoubling is the resolution of a histogram: an estimate is within 4.5%.
const bucketsPerDoubling = 8

// zeroBucket holds the observations that are 0.
const zeroBucket = math.MinInt32

// histogram counts observations by bucket. Bucket i ends at 2^(i/bucketsPerDoubling)
// seconds. Unlike quantiles, the histograms of several nodes can be added.
type histogram map[int32]float64

// addSeries adds the native buckets of a Prometheus histogram. Its classic buckets
// are too wide: interpolation in them can double a value.
func (h histogram) addSeries(series *dto.Histogram) {
	h[zeroBucket] += float64(series.GetZeroCount())
	scale := bucketsPerDoubling / math.Exp2(float64(series.GetSchema()))
	deltas := series.GetPositiveDelta()
	var index int32
	var count int64
	for _, span := range series.GetPositiveSpan() {
		index += span.GetOffset()
		for range span.GetLength() {
			count += deltas[0]
			h[int32(math.Ceil(float64(index)*scale))] += float64(count)
			deltas = deltas[1:]
			index++
		}
	}
}

func (h histogram) addHistogram(other histogram) {
	for bucket, count := range other {
		h[bucket] += count
	}
}

// getRates returns the observations per second between earlier and h.
func (h histogram) getRates(earlier histogram, seconds float64) histogram {
	rates := histogram{}
	for bucket, count := range h {
		if increase := count - earlier[bucket]; increase > 0 {
			rates[bucket] = increase / seconds
		}
	}
	return rates
}

func (h histogram) getTotal() (total float64) {
	for _, count := range h {
		total += count
	}
	return total
}

// estimateQuantile returns the middle of the quantile's bucket in seconds, or nil if h is empty.
func (h histogram) estimateQuantile(quantile float64) *float64 {
	buckets := slices.Sorted(maps.Keys(h))
	// The margin keeps rounding errors from choosing between two buckets when the rank is at their boundary.
	remaining := quantile * h.getTotal() * (1 - 1e-9)
	for _, bucket := range buckets {
		remaining -= h[bucket]
		if remaining < 0 {
			return new(math.Exp2((float64(bucket) - 0.5) / bucketsPerDoubling))
		}
	}
	return nil
}
