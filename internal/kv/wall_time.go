package kv

import "time"

// MaxWallTimeSlewDivisor bounds how slowly wall time runs while it is ahead of the
// store's clock: it loses at most one part in this many of the elapsed store time.
const MaxWallTimeSlewDivisor = 100

// AdvanceWallTime returns the wall time that follows previous after elapsed store time, if the
// store's clock shows clockTime. It follows a forward step of the clock at once, and never decreases.
func AdvanceWallTime(previous time.Time, elapsed time.Duration, clockTime time.Time) time.Time {
	maxLoss := (elapsed / MaxWallTimeSlewDivisor).Truncate(time.Microsecond) // Times are stored as microseconds.
	if earliest := previous.Add(elapsed - maxLoss); clockTime.Before(earliest) {
		return earliest
	}
	return clockTime
}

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
