package index

import "testing"

func TestChooseBucketCount(t *testing.T) {
	for name, test := range map[string]struct {
		share, rate float64
		expected    int
	}{
		"only value of an idle table":       {0.5, 200, 1},
		"PENDING in a small cluster":        {0.11, 6000, 8},
		"PENDING at 75,000 payments":        {0.11, 150_000, 32},
		"top merchant in a small cluster":   {0.01, 1000, 1},
		"top merchant at 75,000 payments":   {0.007, 10_000, 2},
		"only value of a very active index": {0.5, 1_000_000, MaxBucketCount},
	} {
		if actual := chooseBucketCount(test.share, test.rate); actual != test.expected {
			t.Errorf("%s: %d buckets, expected %d", name, actual, test.expected)
		}
	}
}
