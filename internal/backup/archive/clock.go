package archive

import (
	"cmp"
	"slices"
)

// maxIntervalCount bounds Chain.Skips and Chain.Repeats.
const maxIntervalCount = 32

// Interval is the seconds from EarliestTime to LatestTime, with both ends. It is empty if they are in reverse order.
type Interval struct{ EarliestTime, LatestTime Second }

func (i Interval) overlaps(other Interval) bool {
	return max(i.EarliestTime, other.EarliestTime) <= min(i.LatestTime, other.LatestTime)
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

// AddRepeat extends c.Repeats. Above maxIntervalCount it drops the first if that precedes horizon, or else joins the nearest two.
func (c *Chain) AddRepeat(second, horizon Second) {
	c.Repeats = addInterval(c.Repeats, Interval{second, second})
	if len(c.Repeats) <= maxIntervalCount {
		return
	}
	if c.Repeats[0].LatestTime < horizon {
		c.Repeats = c.Repeats[1:]
		return
	}
	distances := make([]Interval, maxIntervalCount)
	for i := range distances {
		distances[i] = Interval{c.Repeats[i].LatestTime, c.Repeats[i+1].EarliestTime}
	}
	c.Repeats = addInterval(c.Repeats, slices.MinFunc(distances, compareLengths))
}

func compareLengths(a, b Interval) int {
	return cmp.Compare(a.LatestTime-a.EarliestTime, b.LatestTime-b.EarliestTime)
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
		if other.StartTime != 0 || other.ID > c.ID {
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
