package histogram

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestMergedQuantilesBoundSortedSample(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var parts [2]Histogram
	var sample []float64
	for index := range 10_000 {
		microseconds := int64(math.Pow(1e8, random.Float64()))
		parts[index%2].Record(time.Duration(microseconds) * time.Microsecond)
		sample = append(sample, float64(microseconds)/1000)
	}
	parts[0].Merge(&parts[1])
	slices.Sort(sample)
	for _, fraction := range []float64{0.001, 0.1, 0.25, 0.5, 0.99, 0.999, 1} {
		expected := sample[int(math.Ceil(fraction*float64(len(sample))))-1]
		if actual := parts[0].QuantileMilliseconds(fraction); actual < expected || actual > expected*1.032 {
			t.Errorf("quantile %g is %g, expected %g to 3.2%% more", fraction, actual, expected)
		}
	}
}

func TestOutOfRangeDurations(t *testing.T) {
	var histogram Histogram
	if actual := histogram.Summarize(); actual != (Summary{}) {
		t.Errorf("empty histogram has summary %+v", actual)
	}
	histogram.Record(-time.Second)
	histogram.Record(time.Hour)
	if actual, expected := histogram.Summarize(), (Summary{2, 0, 3.6e6, 3.6e6, 3.6e6}); actual != expected {
		t.Errorf("summary is %+v, expected %+v", actual, expected)
	}
}
