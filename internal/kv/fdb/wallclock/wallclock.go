// Package wallclock derives a cluster's wall time from samples of its machines' clocks.
// It does no I/O, and builds without FoundationDB.
//
// It selects two times. The lower bound decides when items expire, so it may be late
// but must not follow one fast clock. The current time dates stream records and admits
// writes, so all clients must agree on it, and it must not step back.
package wallclock

import (
	"slices"
	"time"
)

// PublishInterval is the time between two samples of a client.
const PublishInterval = time.Second

const (
	// These ages are in store time, so an outage leaves every sample in place for
	// the first machine that returns.
	maxLiveSampleAge = 10 * time.Second
	maxSampleAge     = 10 * time.Minute

	// minMedianClockCount is the fewest clocks whose median excludes one faulty clock.
	minMedianClockCount = 3
	// maxStoreTimeGain is how much store time can gain on real time.
	maxStoreTimeGain = time.Second
	// maxPollSpan is the longest time for two polls that still dates a sample published between them.
	maxPollSpan = 2 * time.Second
	// startupTimeout bounds a new client's wait for the next sample of other machines.
	startupTimeout = 3 * PublishInterval
	// maxAgreementOffset is the largest offset of a clock for which a new client does not wait.
	maxAgreementOffset = 3 * time.Second
	// maxClockRegression is how far the current time may fall behind the published one while
	// another clock has not. It exceeds the delay of a sample on a slow cluster.
	maxClockRegression = 10 * time.Second
	// maxSlewOffset is the largest error that the current time loses by running at half speed. A larger
	// one refuses correctly dated writes, so the current time steps back instead.
	maxSlewOffset = 15 * time.Minute

	// publishedTimeKey indexes the estimate of Poll.PublishedTime. No machine's key is empty.
	publishedTimeKey = ""
)

// Sample states that a clock had reached WallTime by a version with StoreTime.
type Sample struct {
	WallTime  time.Time
	StoreTime time.Duration
}

// getLowerBound returns a time that the clock had reached by a version with storeTime.
func (s Sample) getLowerBound(storeTime time.Duration) time.Time {
	return s.WallTime.Add(max(0, storeTime-s.StoreTime-maxStoreTimeGain))
}

// Poll is one read of the published samples.
type Poll struct {
	// StartTime precedes the request for the version, and EndTime follows the read.
	// Only their monotonic readings are used.
	StartTime, EndTime time.Time
	StoreTime          time.Duration
	// LocalTime is this machine's clock at EndTime.
	LocalTime time.Time
	// Samples holds those of the other machines, by key.
	Samples map[string]Sample
	// PublishedTime is the last current time that any client published, or nil.
	PublishedTime *Sample
}

// estimate is what a client knows of another machine's clock.
type estimate struct {
	sample     Sample
	lowerBound time.Time
	// isMeasured means that the client saw the sample change, so lowerBound is close to
	// the clock. Otherwise it can be late by an outage, which store time omits.
	isMeasured bool
}

// View is immutable. Its times apply at poll.EndTime.
type View struct {
	// ExpiredKeys are the keys of the samples to delete.
	ExpiredKeys []string
	// IsReady is false while a new client cannot tell whether a sample that differs from
	// its own clock predates an outage.
	IsReady bool
	// IsComplete means that every live clock is measured, so the current time may be published.
	IsComplete bool

	poll                    Poll
	firstPollTime           time.Time
	estimates               map[string]estimate
	lowerBound, currentTime time.Time
	// isHoldover means that this is the only running clock, and a stopped machine's is ahead of it.
	// Either may be wrong, so the published time continues until that machine's sample expires.
	isHoldover bool
}

// NewView returns the view after poll. previous is nil for a client's first poll.
func NewView(previous *View, poll Poll) *View {
	// A sample with a store time after the poll's is from data that was cleared or restored.
	if poll.PublishedTime != nil && poll.PublishedTime.StoreTime > poll.StoreTime {
		poll.PublishedTime = nil
	}
	view := &View{IsComplete: true, poll: poll, firstPollTime: poll.EndTime, estimates: map[string]estimate{}}
	hasAgreement := true
	// Each of these holds the times of a subset of the one before.
	allTimes, liveTimes, currentTimes := []time.Time{poll.LocalTime}, []time.Time{poll.LocalTime}, []time.Time{poll.LocalTime}
	for key, sample := range poll.Samples {
		age := poll.StoreTime - sample.StoreTime
		if age < 0 || age > maxSampleAge {
			view.ExpiredKeys = append(view.ExpiredKeys, key)
			continue
		}
		clock := estimateClock(previous, poll, key, sample)
		view.estimates[key] = clock
		allTimes = append(allTimes, clock.lowerBound)
		if age > maxLiveSampleAge {
			continue
		}
		liveTimes = append(liveTimes, clock.lowerBound)
		view.IsComplete = view.IsComplete && clock.isMeasured
		hasAgreement = hasAgreement && (clock.isMeasured || poll.LocalTime.Sub(clock.lowerBound).Abs() <= maxAgreementOffset)
		// An outage cannot explain a sample that is ahead.
		if clock.isMeasured || clock.lowerBound.After(poll.LocalTime) {
			currentTimes = append(currentTimes, clock.lowerBound)
		} else if poll.LocalTime.Sub(clock.lowerBound) <= maxAgreementOffset {
			currentTimes = append(currentTimes, poll.LocalTime)
		}
	}
	if poll.PublishedTime != nil {
		view.estimates[publishedTimeKey] = estimateClock(previous, poll, publishedTimeKey, *poll.PublishedTime)
	}
	view.currentTime = selectCurrentTime(currentTimes, view.estimates[publishedTimeKey].lowerBound)
	view.lowerBound = slices.MinFunc([]time.Time{selectLowerBound(allTimes, liveTimes), view.currentTime}, time.Time.Compare)
	view.isHoldover = len(currentTimes) == 1 && slices.MaxFunc(allTimes, time.Time.Compare).Sub(poll.LocalTime) > maxAgreementOffset
	view.IsReady = hasAgreement
	if previous != nil {
		view.firstPollTime = previous.firstPollTime
		view.IsReady = hasAgreement || previous.IsReady || poll.StartTime.Sub(view.firstPollTime) > startupTimeout
	}
	return view
}

func estimateClock(previous *View, poll Poll, key string, sample Sample) estimate {
	result := estimate{sample: sample, lowerBound: sample.getLowerBound(poll.StoreTime)}
	if previous == nil {
		return result
	}
	last, wasKnown := previous.estimates[key]
	if last.sample != sample && poll.EndTime.Sub(previous.poll.StartTime) <= maxPollSpan {
		result.isMeasured = true
	} else if wasKnown {
		// A sample that changed between distant polls may predate an outage.
		result.isMeasured = last.isMeasured
		if advanced := last.lowerBound.Add(poll.EndTime.Sub(previous.poll.EndTime)); last.sample == sample || advanced.After(result.lowerBound) {
			result.lowerBound = advanced
		}
	}
	return result
}

// selectLowerBound returns the lower median of the live clocks. If they are too few,
// it returns the earliest of all clocks, since a late expiry loses no data.
func selectLowerBound(allTimes, liveTimes []time.Time) time.Time {
	if len(liveTimes) < minMedianClockCount {
		return slices.MinFunc(allTimes, time.Time.Compare)
	}
	return getLowerMedian(liveTimes)
}

// selectCurrentTime returns the lower median of times. Of two clocks, it returns the one
// that continues the published time. So a clock that jumps ahead refuses no writes, and one
// that is set back or was frozen admits no request whose token's record may have expired.
// published is zero if there is none.
func selectCurrentTime(times []time.Time, published time.Time) time.Time {
	if len(times) >= minMedianClockCount {
		return getLowerMedian(times)
	}
	earlier, later := slices.MinFunc(times, time.Time.Compare), slices.MaxFunc(times, time.Time.Compare)
	if !published.IsZero() && published.Sub(earlier) <= min(maxClockRegression, later.Sub(published)) {
		return earlier
	}
	return later
}

func getLowerMedian(times []time.Time) time.Time {
	slices.SortFunc(times, time.Time.Compare)
	return times[(len(times)-1)/2]
}

// getMinTime returns the earliest current time to publish at a version with storeTime, or the zero
// time if any is allowed. It depends on store time only, so clients agree on it after an outage.
func (v *View) getMinTime(storeTime time.Duration) time.Time {
	published := v.poll.PublishedTime
	switch {
	case published == nil:
		return time.Time{}
	case v.isHoldover:
		return published.WallTime.Add(storeTime - published.StoreTime)
	case published.WallTime.Sub(v.currentTime) <= maxSlewOffset:
		return published.WallTime.Add((storeTime - published.StoreTime) / 2)
	default:
		return time.Time{}
	}
}

// GetWallTime returns the lower bound at a version with storeTime, and how far it is behind
// the current time. now is a monotonic reading. If this machine was frozen and its monotonic
// clock stopped, only store time shows how long that lasted.
func (v *View) GetWallTime(now time.Time, storeTime time.Duration) (lowerBound time.Time, lag time.Duration) {
	elapsed := max(now.Sub(v.poll.EndTime), storeTime-v.poll.StoreTime-maxStoreTimeGain)
	lowerBound = v.lowerBound.Add(elapsed)
	currentTime := getLaterTime(v.currentTime.Add(elapsed), v.getMinTime(storeTime).Add(-maxStoreTimeGain))
	return lowerBound, currentTime.Sub(lowerBound)
}

// GetSamples returns this machine's clock and the current time, for the poll's version.
func (v *View) GetSamples() (local, current Sample) {
	pollDuration := v.poll.EndTime.Sub(v.poll.StartTime)
	currentTime := getLaterTime(v.currentTime.Add(-pollDuration), v.getMinTime(v.poll.StoreTime))
	return Sample{v.poll.LocalTime.Add(-pollDuration), v.poll.StoreTime}, Sample{currentTime, v.poll.StoreTime}
}

func getLaterTime(first, second time.Time) time.Time {
	return slices.MaxFunc([]time.Time{first, second}, time.Time.Compare)
}
