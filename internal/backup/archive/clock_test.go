package archive

import (
	"slices"
	"testing"
)

func TestExcludeAmbiguousTimes(t *testing.T) {
	chain := Chain{ID: "2", StartTime: 100, FirstTime: 101, LatestTime: 200, Skips: []Interval{{120, 150}}}
	for name, testCase := range map[string]struct {
		other    Chain
		expected []Interval
	}{
		"downtime":               {Chain{ID: "1", StartTime: 50, LatestTime: 100}, []Interval{{101, 200}}},
		"another source":         {Chain{ID: "3", Source: "other", StartTime: 50, LatestTime: 300}, []Interval{{101, 200}}},
		"jump":                   {Chain{ID: "3", StartTime: 129, LatestTime: 130}, []Interval{{101, 119}, {151, 200}}},
		"second pass":            {Chain{ID: "3", StartTime: 160, LatestTime: 210, Skips: []Interval{{171, 205}}}, []Interval{{101, 160}, {171, 200}}},
		"earlier chain of 0.2.0": {Chain{ID: "1", FirstTime: 50, LatestTime: 1000}, []Interval{{101, 119}, {151, 200}}},
	} {
		var actual []Interval
		for _, window := range ExcludeAmbiguousTimes([]Window{{chain, 101, 200}}, []Chain{chain, testCase.other}) {
			actual = append(actual, Interval{window.EarliestTime, window.LatestTime})
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: the windows are %v, expected %v", name, actual, testCase.expected)
		}
	}
}

func TestFullClockRecordsKeepEveryRepeatAndTheLongestSkip(t *testing.T) {
	var chain Chain
	longest := Interval{1, 500}
	chain.AddSkip(longest)
	for second := Second(1000); second < 2000; second += 10 {
		chain.AddSkip(Interval{second, second + 5})
		chain.AddRepeat(second, 0)
	}
	if len(chain.Skips) != maxIntervalCount || chain.Skips[0] != longest || len(chain.Repeats) != maxIntervalCount {
		t.Errorf("the skips are %v and the repeats %v, expected %d of each", chain.Skips, chain.Repeats, maxIntervalCount)
	}
	for second := Second(1000); second < 2000; second += 10 {
		if !slices.ContainsFunc(chain.Repeats, Interval{second, second}.overlaps) {
			t.Errorf("the repeats lack %d", second)
		}
	}
}
