package archive

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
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
	}
	const lastSecond = 1000 + 10*(maxRepeatCount+100)
	for second := Second(1000); second < lastSecond; second += 10 {
		chain.AddRepeat(second, 0)
	}
	if len(chain.Skips) != maxIntervalCount || chain.Skips[0] != longest || len(chain.Repeats) != maxRepeatCount || !chain.HasFullRepeats(0) {
		t.Errorf("the skips are %v, with %d repeats; expected %d and %d", chain.Skips, len(chain.Repeats), maxIntervalCount, maxRepeatCount)
	}
	for second := Second(1000); second < lastSecond; second += 10 {
		if !slices.ContainsFunc(chain.Repeats, Interval{second, second}.overlaps) {
			t.Errorf("the repeats lack %d", second)
		}
	}
}

func TestPeriodicClockStepsCostOnlyTheirOwnSeconds(t *testing.T) {
	const firstSecond, period, retention = 1_800_000_000, 15 * 60, 35 * 24 * 60 * 60
	chain := Chain{ID: "1", StartTime: firstSecond}
	for chain.LatestTime = firstSecond; chain.LatestTime < firstSecond+2*retention; chain.LatestTime += period {
		chain.AddRepeat(chain.LatestTime, chain.LatestTime-retention)
	}
	encoded, err := json.Marshal(chain)
	var decoded Chain
	if err != nil || len(encoded) > kv.MaxValueSize/3 || json.Unmarshal(encoded, &decoded) != nil || !slices.Equal(decoded.Repeats, chain.Repeats) {
		t.Fatalf("the chain has %d bytes and the error %v, and %d of %d repeats after decoding", len(encoded), err, len(decoded.Repeats), len(chain.Repeats))
	}
	horizon, secondCount := chain.LatestTime-retention, Second(0)
	for _, window := range ExcludeAmbiguousTimes([]Window{{decoded, horizon, chain.LatestTime - 1}}, nil) {
		secondCount += window.LatestTime - window.EarliestTime + 1
	}
	if expected := Second(retention - retention/period); secondCount != expected || chain.HasFullRepeats(horizon) {
		t.Errorf("%d seconds are restorable, expected %d; HasFullRepeats is %v", secondCount, expected, chain.HasFullRepeats(horizon))
	}
	if encoded, err := json.Marshal(Point{Chain: chain}); err != nil || len(encoded) > 1000 {
		t.Errorf("a point has %d bytes and the error %v, expected no repeats in it", len(encoded), err)
	}
}

func TestChainOfAnEarlierReleaseYieldsItsSecondsOnlyIfItsClockMayHaveJumped(t *testing.T) {
	const firstSecond, day, startVersion = 1_800_000_000, 24 * 60 * 60, 5_000_000
	// The first chain runs for a day, and the second one starts at the wall time of an hour before that day ends.
	first := Chain{ID: fmt.Sprintf("%016x-00000000", startVersion), FirstTime: firstSecond, Version: startVersion + day*1_000_000}
	second := Chain{ID: fmt.Sprintf("%016x-00000000", first.Version+1), FirstTime: firstSecond + day - 3600, LatestTime: firstSecond + 2*day}
	for name, testCase := range map[string]struct {
		firstVersion                     kv.Version
		firstEndTime, earliestRestorable Second
	}{
		"the second clock was slow":         {first.Version, firstSecond + day, firstSecond + day + 1},
		"the first clock jumped by an hour": {first.Version - 3600*1_000_000, firstSecond + day, second.FirstTime},
		"the first clock jumped by years":   {first.Version, firstSecond + 1000*day, second.FirstTime},
	} {
		first := first
		first.Version, first.LatestTime = testCase.firstVersion, testCase.firstEndTime
		windows := ExcludeAmbiguousTimes([]Window{{second, second.FirstTime, second.LatestTime}}, []Chain{first, second})
		if len(windows) != 1 || windows[0].EarliestTime != testCase.earliestRestorable {
			t.Errorf("%s: the windows are %v, expected one from %v", name, windows, testCase.earliestRestorable)
		}
	}
}
