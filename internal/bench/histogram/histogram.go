// Package histogram counts durations in logarithmic buckets. Record is safe for
// concurrent use; the other methods need all Record calls to have returned.
// A quantile is never below the true value and at most 3.2% above it.
package histogram

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	subBucketBits  = 5
	subBucketCount = 1 << subBucketBits
	// The last bucket starts at about 9 minutes and has no upper bound.
	bucketCount = 25 * subBucketCount
)

// Histogram is empty as a zero value. Its fields are exported for encoding.
type Histogram struct {
	Buckets         [bucketCount]uint32
	MaxMicroseconds int64
}

// Record counts one duration. A negative duration counts as zero.
func (h *Histogram) Record(duration time.Duration) {
	microseconds := max(duration.Microseconds(), 0)
	shift := max(bits.Len64(uint64(microseconds))-subBucketBits-1, 0)
	index := min(shift*subBucketCount+int(microseconds>>shift), bucketCount-1)
	atomic.AddUint32(&h.Buckets[index], 1)
	for {
		previous := atomic.LoadInt64(&h.MaxMicroseconds)
		if microseconds <= previous || atomic.CompareAndSwapInt64(&h.MaxMicroseconds, previous, microseconds) {
			return
		}
	}
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other *Histogram) {
	for index, count := range &other.Buckets {
		h.Buckets[index] += count
	}
	h.MaxMicroseconds = max(h.MaxMicroseconds, other.MaxMicroseconds)
}

// Count returns the number of recorded durations.
func (h *Histogram) Count() int64 {
	var total int64
	for _, count := range &h.Buckets {
		total += int64(count)
	}
	return total
}

// QuantileMilliseconds returns the quantile for a fraction in (0, 1], or 0 if
// the histogram is empty.
func (h *Histogram) QuantileMilliseconds(fraction float64) float64 {
	remaining := int64(math.Ceil(fraction * float64(h.Count())))
	for index, count := range h.Buckets[:bucketCount-1] {
		remaining -= int64(count)
		if remaining <= 0 {
			shift := max(index/subBucketCount-1, 0)
			upperBound := int64(index-shift*subBucketCount+1)<<shift - 1
			return float64(min(upperBound, h.MaxMicroseconds)) / 1000
		}
	}
	return float64(h.MaxMicroseconds) / 1000
}

// Summary holds the reported quantiles, in milliseconds.
type Summary struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// Summarize returns the reported quantiles.
func (h *Histogram) Summarize() Summary {
	return Summary{
		Count: h.Count(),
		P50:   h.QuantileMilliseconds(0.5),
		P99:   h.QuantileMilliseconds(0.99),
		P999:  h.QuantileMilliseconds(0.999),
		Max:   h.QuantileMilliseconds(1),
	}
}
