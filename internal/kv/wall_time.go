package kv

import "time"

// While wall time is ahead of the store's clock, it loses one part in a divisor of the elapsed store time.
// Stored format: the replicas of the built-in store derive their times from these.
const (
	// MaxWallTimeSlewDivisor applies from an offset of maxTrackingOffset on, which only a step of the clock causes.
	MaxWallTimeSlewDivisor = 100
	// trackingSlewDivisor applies below it. Store time is one machine's monotonic clock, which
	// runs up to 10% fast while a time daemon corrects that machine, and must not advance wall time.
	trackingSlewDivisor = 10
	maxTrackingOffset   = time.Second
)

// AdvanceWallTime returns the wall time that follows previous after elapsed store time, if the
// store's clock shows clockTime. It follows a forward step of the clock at once, and never decreases.
func AdvanceWallTime(previous time.Time, elapsed time.Duration, clockTime time.Time) time.Time {
	maxLoss := elapsed / MaxWallTimeSlewDivisor
	if previous.Add(elapsed).Sub(clockTime) < maxTrackingOffset {
		maxLoss = elapsed / trackingSlewDivisor
	}
	maxLoss = maxLoss.Truncate(time.Microsecond) // Times are stored as microseconds.
	if earliest := previous.Add(elapsed - maxLoss); clockTime.Before(earliest) {
		return earliest
	}
	return clockTime
}

// MaxCommitDelay bounds the wall time from a transaction's read version to its commit, on the built-in store.
// It exceeds TransactionLifetime by the forward steps of the clock that are too small to abort transactions.
const MaxCommitDelay = TransactionLifetime + time.Second

// ClockReset is a version whose wall time is below that of its predecessor. `lamina clock reset`
// causes one, and so did a backward step of the clocks up to release 0.3.0.
//
// Stored format: the sequencer's snapshot holds its JSON.
type ClockReset struct {
	Version Version `json:"version"`
	// TimeMicros is the wall time of Version, and PreviousTimeMicros that of its predecessor.
	TimeMicros         int64 `json:"time_micros"`
	PreviousTimeMicros int64 `json:"previous_time_micros"`
}

// MaxClockJitter is the largest decrease of wall time that is no ClockReset. Only
// the order records of releases up to 0.3.0 have such decreases.
const MaxClockJitter = 100 * time.Millisecond

// IsSignificant reports whether the wall time decreases by more than MaxClockJitter at r.Version.
func (r ClockReset) IsSignificant() bool {
	return r.PreviousTimeMicros-r.TimeMicros > MaxClockJitter.Microseconds()
}
