package archive

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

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

func TestFullSkipsKeepTheLongest(t *testing.T) {
	var chain Chain
	chain.AddSkip(1, 500)
	for second := Second(1000); second < 2000; second += 10 {
		chain.AddSkip(second, second+5)
	}
	if len(chain.Skips) != maxSkipCount || chain.Skips[0] != (Interval{1, 500}) {
		t.Errorf("the skips are %v, expected %d that start with the longest", chain.Skips, maxSkipCount)
	}
}

func TestRecordedExclusionsOfRelease030AndOfAResetApply(t *testing.T) {
	const stored = `{"ID":"1","Source":"a","FirstTime":101,"LatestTime":900,"Version":5,"StartTime":100,` +
		`"Skips":[{"EarliestTime":201,"LatestTime":230},{"EarliestTime":301,"LatestTime":800}],"Repeats":[120,4,86,1]}`
	var chain Chain
	if err := json.Unmarshal([]byte(stored), &chain); err != nil {
		t.Fatal(err)
	}
	checkWindows := func(expected ...Interval) {
		t.Helper()
		var actual []Interval
		for _, window := range ExcludeAmbiguousTimes([]Window{{chain, 101, 900}}, []Chain{chain}) {
			actual = append(actual, Interval{window.EarliestTime, window.LatestTime})
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the windows are %v, expected %v", actual, expected)
		}
	}
	checkWindows(Interval{101, 119}, Interval{125, 200}, Interval{231, 900})
	chain.ExcludeAfter(400) // It is inside a skip, which was therefore no downtime.
	checkWindows(Interval{101, 119}, Interval{125, 200}, Interval{231, 300})
	if expiryTime := chain.GetExpiryTime(); expiryTime != 400 {
		t.Errorf("the chain expires with the second %d, expected 400", expiryTime)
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

func TestClockOffsetsAddBoundedRepeats(t *testing.T) {
	var chain Chain
	const episodeCount = 2 * maxRepeatCount
	for episode := range Second(episodeCount) {
		chain.ExcludeClockOffset((100 * episode).Time(), 3*time.Second, 0)
	}
	if len(chain.Repeats) != maxRepeatCount {
		t.Errorf("the chain has %d repeats, expected %d", len(chain.Repeats), maxRepeatCount)
	}
	for episode := range Second(episodeCount) {
		if parts := subtractIntervals(Interval{100*episode - 2, 100*episode + 1}, chain.Repeats); len(parts) != 0 {
			t.Fatalf("the seconds %v are restorable", parts)
		}
	}
}

func TestOnlyANewOffsetWithTheLengthOfTheLastJumpRevertsIt(t *testing.T) {
	for firstOffset, isExpected := range map[time.Duration]bool{10 * time.Second: false, time.Minute: true, 70 * time.Second: false} {
		chain := Chain{LastJump: Interval{101, 160}}
		for elapsed := time.Duration(0); elapsed < firstOffset*kv.MaxWallTimeSlewDivisor; elapsed += time.Second {
			chain.ExcludeClockOffset(Second(1000).Time().Add(elapsed), firstOffset-elapsed/kv.MaxWallTimeSlewDivisor, 0)
		}
		if actual := slices.ContainsFunc(chain.Repeats, Interval{101, 1000}.isWithin); actual != isExpected {
			t.Errorf("after an offset of %v, the repeats %v start at the jump: %t, expected %t", firstOffset, chain.Repeats, actual, isExpected)
		}
	}
}
