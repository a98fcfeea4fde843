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
	// maxSkipCount bounds Chain.Skips.
	maxSkipCount = 32
	// maxRepeatCount bounds what ExcludeClockOffset adds to Chain.Repeats.
	maxRepeatCount = 256
	// clockLookahead covers the seconds that the store's clock reaches after the last round of a cluster that is then lost.
	clockLookahead = 5 * time.Minute
	// jumpTolerance covers the rounding of a jump to seconds, and the drift of the clock until its correction.
	jumpTolerance = 2 * time.Second
	// maxSecond is above any time of the store, and exact as a JSON number.
	maxSecond Second = 1 << 40
)

// Interval is the seconds from EarliestTime to LatestTime, with both ends. It is empty if they are in reverse order.
type Interval struct{ EarliestTime, LatestTime Second }

// GetIntervalAfter returns every second after second.
func GetIntervalAfter(second Second) Interval { return Interval{second + 1, maxSecond} }

func (i Interval) overlaps(other Interval) bool {
	return max(i.EarliestTime, other.EarliestTime) <= min(i.LatestTime, other.LatestTime)
}

func (i Interval) isWithin(other Interval) bool {
	return other.EarliestTime <= i.EarliestTime && i.LatestTime <= other.LatestTime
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

// AddSkip extends c.Skips. Above maxSkipCount it drops the shortest, whose seconds then count as passed.
func (c *Chain) AddSkip(earliestTime, latestTime Second) {
	c.Skips = addInterval(c.Skips, Interval{earliestTime, latestTime})
	if len(c.Skips) > maxSkipCount {
		shortest := slices.MinFunc(c.Skips, compareLengths)
		c.Skips = slices.DeleteFunc(c.Skips, func(interval Interval) bool { return interval == shortest })
	}
}

// ExcludeAfter adds the seconds after resetTime, to which the cluster time was set back, to c.Repeats.
// It returns false, and changes nothing, if not even a round that c does not cover has saved one of them.
func (c *Chain) ExcludeAfter(resetTime Second) bool {
	if c.LatestTime+MaxRoundSeconds <= resetTime {
		return false
	}
	c.Repeats = addInterval(c.Repeats, GetIntervalAfter(resetTime))
	return true
}

// ExcludeClockOffset extends c.Repeats if the cluster time, wallTime, is ahead of the store's clock by more than
// kv.MaxClockOffset. Either may be the real time, so the seconds of both name no single state. The offset
// may have lasted for unsavedDuration. Above maxRepeatCount, the two nearest intervals become one.
func (c *Chain) ExcludeClockOffset(wallTime time.Time, offset, unsavedDuration time.Duration) {
	if offset <= kv.MaxClockOffset {
		return
	}
	clockTime := wallTime.Add(-offset)
	passed := Interval{GetSecond(clockTime.Add(-unsavedDuration)) + 1, GetSecond(clockTime.Add(min(offset, clockLookahead)))}
	for _, skip := range c.Skips { // A skip that explains the offset was a jump, so every later second is wrong too.
		if skip.overlaps(passed) && offset <= time.Duration(skip.LatestTime-skip.EarliestTime+MaxRoundSeconds)*time.Second {
			passed = Interval{min(passed.EarliestTime, skip.EarliestTime), GetSecond(wallTime)}
		}
	}
	if c.isJumpReverted(wallTime, offset, unsavedDuration) { // The clock has been wrong since then.
		passed, c.LastJump = Interval{min(passed.EarliestTime, c.LastJump.EarliestTime), GetSecond(wallTime)}, Interval{}
	}
	// A reader of the location may find one more round than the checkpoint has.
	for _, added := range [...]Interval{passed, {GetSecond(wallTime) + 1, GetSecond(wallTime) + MaxRoundSeconds}} {
		if !slices.ContainsFunc(c.Repeats, added.isWithin) {
			c.Repeats = addInterval(c.Repeats, added)
		}
	}
	for len(c.Repeats) > maxRepeatCount {
		gaps := subtractIntervals(Interval{c.Repeats[0].EarliestTime, c.Repeats[len(c.Repeats)-1].LatestTime}, c.Repeats)
		c.Repeats = addInterval(c.Repeats, slices.MinFunc(gaps, compareLengths))
	}
}

// isJumpReverted reports whether offset is new, and has the length of c.LastJump. An offset
// that c.Repeats already covers does not count, since it shrinks through every lower length.
func (c Chain) isJumpReverted(wallTime time.Time, offset, unsavedDuration time.Duration) bool {
	second := GetSecond(wallTime)
	if c.LastJump == (Interval{}) || second < c.LastJump.LatestTime {
		return false
	}
	savedSecond := GetSecond(wallTime.Add(-unsavedDuration))
	length := time.Duration(c.LastJump.LatestTime-c.LastJump.EarliestTime+1) * time.Second
	return !slices.ContainsFunc(c.Repeats, Interval{savedSecond, savedSecond}.isWithin) &&
		length-jumpTolerance-unsavedDuration/kv.MaxWallTimeSlewDivisor <= offset && offset <= length+jumpTolerance
}

// GetExpiryTime returns the second with which c expires: its LatestTime, unless the cluster time was reset to an earlier one.
func (c Chain) GetExpiryTime() Second {
	if count := len(c.Repeats); count > 0 && c.Repeats[count-1].LatestTime == maxSecond {
		return min(c.LatestTime, c.Repeats[count-1].EarliestTime-1)
	}
	return c.LatestTime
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
// at another time, which proves a jump. Two chains of one source overlap only if a release up to 0.3.0 wrote one.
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
