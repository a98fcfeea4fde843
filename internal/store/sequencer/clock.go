package sequencer

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// maxClockStep is the largest change of the median that one round can make.
	maxClockStep = 2 * time.Second
	// maxStepWithoutAbort is the largest forward step that aborts no transaction. At most
	// seven rounds end in a transaction's lifetime, so they stay within kv.MaxCommitDelay.
	maxStepWithoutAbort = 100 * time.Millisecond
	// A round waits clockRoundTimeout for all voters, but firstClockRoundTimeout while commits wait for the clock.
	clockRoundTimeout      = 500 * time.Millisecond
	firstClockRoundTimeout = 50 * time.Millisecond
	// maxClockRoundAge is when a round that no majority has answered is dropped.
	maxClockRoundAge = probeTimeoutTicks * tickInterval
)

// clockSample extrapolates a wall clock with the local monotonic clock.
type clockSample struct {
	wallTime, sampleTime time.Time
}

func (c clockSample) isSet() bool { return !c.sampleTime.IsZero() }

func (c clockSample) getTime() time.Time { return c.wallTime.Add(time.Since(c.sampleTime)) }

func (c clockSample) getDistance(other time.Time) time.Duration { return c.getTime().Sub(other).Abs() }

// clockRound holds the voters' answers to probes that were sent together.
type clockRound struct {
	startTime     time.Time
	samplesByName map[string]clockSample
}

// addSample records a clock that showed wallTime at some instant since the round's start.
// Of the times that it can show now, it takes the one nearest to expected, so a
// probe that is delayed in either direction does not look like a wrong clock.
func (r *clockRound) addSample(name string, wallTime time.Time, expected clockSample) {
	now := time.Now()
	delay := expected.wallTime.Add(now.Sub(expected.sampleTime)).Sub(wallTime)
	r.samplesByName[name] = clockSample{wallTime.Add(min(max(delay, 0), now.Sub(r.startTime))), now}
}

// getMedian returns, of the samples that can be the median of all voterCount clocks, the one nearest to
// reference. So a step needs a majority of all voters, not of those that answered. r must have such a majority.
func (r *clockRound) getMedian(voterCount int, reference time.Time) clockSample {
	samples := slices.SortedFunc(maps.Values(r.samplesByName), func(a, b clockSample) int { return a.getTime().Compare(b.getTime()) })
	majority := max(voterCount, len(samples))/2 + 1
	return slices.MinFunc(samples[len(samples)-majority:majority], func(a, b clockSample) int {
		return cmp.Compare(a.getDistance(reference), b.getDistance(reference))
	})
}

// medianClock is one leader's estimate of the median of the voters' clocks, which clusterTime follows.
//
// Invariant: clocks that are wrong one after another do not add up to a majority. So a
// sample counts only in its own round. Even one round's samples are not simultaneous, so
// a step above maxClockStep needs two rounds that agree and do not overlap.
type medianClock struct {
	clockSample
	// rounds are in progress, the oldest first.
	rounds []*clockRound
	// unconfirmed is the last round's median, if that was too large a step.
	unconfirmed clockSample
	// hasStepped means that the median may have gained over maxStepWithoutAbort on the versions since
	// the last reading. It is true at the start of a term, since versions pause without a leader.
	hasStepped bool
	// isResetDue means that the next reading sets the cluster time.
	isResetDue bool
	// hasReading means that takeReading has been called in this term.
	hasReading bool
}

func (c *medianClock) isStepDue() bool { return c.hasStepped || c.isResetDue }

// takeReading returns the reading for the next order record. isStep means that the cluster time may jump at it.
func (c *medianClock) takeReading() (reading clockReading, isStep bool) {
	reading, isStep = clockReading{c.getTime().UnixMicro(), readingMonotonic}, c.isStepDue()
	if c.isResetDue {
		reading.kind = readingExact
	} else if !c.hasReading {
		reading.kind = readingFirstOfTerm
	}
	c.hasStepped, c.isResetDue, c.hasReading = false, false, true
	return reading, isStep
}

// needsRound reports whether the next round should start without the usual interval.
func (c *medianClock) needsRound() bool { return !c.isSet() || c.unconfirmed.isSet() }

// evaluateRounds applies a round that has ended. lastRecordTime is the reading of the last order record.
func (c *medianClock) evaluateRounds(voterCount int, lastRecordTime time.Time) {
	reference, timeout := lastRecordTime, firstClockRoundTimeout
	if c.isSet() {
		reference, timeout = c.getTime(), clockRoundTimeout
	}
	c.rounds = slices.DeleteFunc(c.rounds, func(round *clockRound) bool { return time.Since(round.startTime) > maxClockRoundAge })
	for _, round := range c.rounds {
		if len(round.samplesByName) <= voterCount/2 {
			continue
		}
		median := round.getMedian(voterCount, reference)
		isConfirmed := voterCount == 1 || median.getDistance(reference) <= maxClockStep ||
			(c.unconfirmed.isSet() && median.getDistance(c.unconfirmed.getTime()) <= maxClockStep)
		hasEnded := len(round.samplesByName) >= voterCount || time.Since(round.startTime) >= timeout
		switch {
		case hasEnded && isConfirmed:
			c.hasStepped = c.hasStepped || median.getTime().Sub(reference) > maxStepWithoutAbort
			c.clockSample, c.rounds, c.unconfirmed = median, nil, clockSample{}
			return
		case hasEnded:
			c.rounds, c.unconfirmed = nil, median
			return
		case isConfirmed && !c.isSet():
			c.clockSample = median // a new leader does not wait for its failed predecessor
			return
		}
	}
}
