package archive

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// maxIntervalCount bounds Chain.Skips.
	maxIntervalCount = 32
	// maxRepeatCount bounds Chain.Repeats, which must fit into one value of the store. It allows a step every 13 minutes for 35 days.
	maxRepeatCount = 4096
)

// Interval is the seconds from EarliestTime to LatestTime, with both ends. It is empty if they are in reverse order.
type Interval struct{ EarliestTime, LatestTime Second }

func (i Interval) overlaps(other Interval) bool {
	return max(i.EarliestTime, other.EarliestTime) <= min(i.LatestTime, other.LatestTime)
}

// IntervalList is sorted. Stored format: a JSON array of the ends of its intervals, each as the difference from the previous end.
type IntervalList []Interval

// MarshalJSON implements json.Marshaler.
func (l IntervalList) MarshalJSON() ([]byte, error) {
	differences, previous := make([]Second, 0, 2*len(l)), Second(0)
	for _, interval := range l {
		differences = append(differences, interval.EarliestTime-previous, interval.LatestTime-interval.EarliestTime)
		previous = interval.LatestTime
	}
	return json.Marshal(differences)
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *IntervalList) UnmarshalJSON(encoded []byte) error {
	var differences []Second
	if err := json.Unmarshal(encoded, &differences); err != nil {
		return err
	}
	if len(differences)%2 != 0 {
		return fmt.Errorf("a list of intervals has %d ends, expected an even count", len(differences))
	}
	*l = nil
	var previous Second
	for pair := range slices.Chunk(differences, 2) {
		interval := Interval{previous + pair[0], previous + pair[0] + pair[1]}
		*l, previous = append(*l, interval), interval.LatestTime
	}
	return nil
}

// addInterval returns a sorted copy of intervals with added, in which none overlap or are adjacent.
func addInterval(intervals []Interval, added Interval) (merged []Interval) {
	sorted := append(slices.Clone(intervals), added)
	slices.SortFunc(sorted, func(a, b Interval) int { return cmp.Compare(a.EarliestTime, b.EarliestTime) })
	for _, interval := range sorted {
		if last := len(merged) - 1; last >= 0 && interval.EarliestTime <= merged[last].LatestTime+1 {
			merged[last].LatestTime = max(merged[last].LatestTime, interval.LatestTime)
		} else {
			merged = append(merged, interval)
		}
	}
	return merged
}

// AddPass returns a copy of l with the seconds that a clock passes in duration from startTime.
func (l IntervalList) AddPass(startTime time.Time, duration time.Duration) IntervalList {
	passed := Interval{GetSecond(startTime) + 1, GetSecond(startTime.Add(duration))}
	if passed.EarliestTime > passed.LatestTime {
		return l
	}
	return addInterval(l, passed)
}

// subtractIntervals returns the parts of whole that are in none of excluded, in order.
func subtractIntervals(whole Interval, excluded []Interval) (parts []Interval) {
	for _, interval := range addInterval(excluded, Interval{whole.LatestTime + 1, whole.LatestTime + 1}) {
		if latestTime := min(whole.LatestTime, interval.EarliestTime-1); whole.EarliestTime <= latestTime {
			parts = append(parts, Interval{whole.EarliestTime, latestTime})
		}
		whole.EarliestTime = max(whole.EarliestTime, interval.LatestTime+1)
	}
	return parts
}

// AddSkip extends c.Skips. Above maxIntervalCount it drops the shortest, whose seconds then count as passed.
func (c *Chain) AddSkip(skip Interval) {
	c.Skips = addInterval(c.Skips, skip)
	if len(c.Skips) > maxIntervalCount {
		shortest := slices.MinFunc(c.Skips, compareLengths)
		c.Skips = slices.DeleteFunc(c.Skips, func(interval Interval) bool { return interval == shortest })
	}
}

// AddRepeat extends c.Repeats. Above maxRepeatCount it joins the first two if the seconds between them
// precede horizon, or else the nearest two. It drops none, because a step of the clock can lower horizon again.
func (c *Chain) AddRepeat(second, horizon Second) {
	added := Interval{second, second}
	if slices.ContainsFunc(c.Repeats, added.overlaps) {
		return
	}
	c.Repeats = addInterval(c.Repeats, added)
	if len(c.Repeats) <= maxRepeatCount {
		return
	}
	distances := make([]Interval, maxRepeatCount)
	for i := range distances {
		distances[i] = Interval{c.Repeats[i].LatestTime, c.Repeats[i+1].EarliestTime}
	}
	joined := distances[0]
	if joined.LatestTime > horizon {
		joined = slices.MinFunc(distances, compareLengths)
	}
	c.Repeats = addInterval(c.Repeats, joined)
}

// HasFullRepeats reports whether another repeat would exclude seconds from horizon on that the clock has passed only once.
func (c Chain) HasFullRepeats(horizon Second) bool {
	return len(c.Repeats) >= maxRepeatCount && c.Repeats[1].EarliestTime > horizon
}

// ListUnsavedTimes returns the seconds after c.LatestTime, up to lastSecond, that are not in c.Skips,
// and the intervals of c.Repeats that savedRepeats lacks.
func (c Chain) ListUnsavedTimes(lastSecond Second, savedRepeats IntervalList) IntervalList {
	unsaved := subtractIntervals(Interval{c.LatestTime + 1, lastSecond}, c.Skips)
	for _, repeat := range c.Repeats {
		if !slices.Contains(savedRepeats, repeat) {
			unsaved = addInterval(unsaved, repeat)
		}
	}
	return unsaved
}

func compareLengths(a, b Interval) int {
	return cmp.Compare(a.LatestTime-a.EarliestTime, b.LatestTime-b.EarliestTime)
}

// mayHaveJumpedPast reports whether a jump of the clock in c can explain why c ends after second. Versions are microseconds
// that no jump changes. Half of the difference suffices, because they also count the time before c.FirstTime.
func (c Chain) mayHaveJumpedPast(second Second) bool {
	var startVersion kv.Version
	_, _ = fmt.Sscanf(c.ID, "%x", &startVersion) // An id starts with it.
	countedSeconds := Second((max(c.Version, startVersion) - startVersion) / 1e6)
	return c.LatestTime-c.FirstTime-countedSeconds >= (c.LatestTime-second)/2
}

// listAmbiguousTimes returns the seconds that name no single state of c. chains are those of its location or cluster.
//
// The rule: a second is restorable only if the store's clock has passed it once. Nothing shows which of two
// passes had the right clock. A skip counts as a downtime, and so as a pass, unless the clock has also been in it
// at another time, which proves a jump. A skip that is not recorded therefore causes a refusal, never a wrong state.
func (c Chain) listAmbiguousTimes(chains []Chain) []Interval {
	ambiguous, spans := slices.Clone(c.Repeats), slices.Clone(c.Repeats)
	for _, other := range chains {
		if other.ID == c.ID || other.Source != c.Source {
			continue
		}
		span := Interval{cmp.Or(other.StartTime, other.FirstTime, other.LatestTime) + 1, other.LatestTime}
		ambiguous, spans = append(ambiguous, other.Repeats...), append(append(spans, span), other.Repeats...)
		// Release 0.2.0 recorded no skip, so one jump of its clock could otherwise exclude years of a later chain.
		if other.StartTime != 0 || other.ID > c.ID || !other.mayHaveJumpedPast(cmp.Or(c.StartTime, c.FirstTime)) {
			ambiguous = append(ambiguous, subtractIntervals(span, other.Skips)...)
		}
	}
	for _, skip := range c.Skips {
		if slices.ContainsFunc(spans, skip.overlaps) {
			ambiguous = append(ambiguous, skip)
		}
	}
	return ambiguous
}

// ExcludeAmbiguousTimes returns the parts of windows that a time may select. chains must include those without
// a snapshot. A caller that selects the latest state needs no clock, and may use the other parts too.
func ExcludeAmbiguousTimes(windows []Window, chains []Chain) (parts []Window) {
	for _, window := range windows {
		for _, part := range subtractIntervals(Interval{window.EarliestTime, window.LatestTime}, window.Chain.listAmbiguousTimes(chains)) {
			parts = append(parts, Window{window.Chain, part.EarliestTime, part.LatestTime})
		}
	}
	return parts
}
