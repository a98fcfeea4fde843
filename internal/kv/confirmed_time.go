package kv

import "time"

// ClockConfirmationDelay is the least store time for which a forward step of the store's clock
// must last before anything expires by it. The most is twice that. An outage looks like such a step.
const ClockConfirmationDelay = time.Minute

// MaxClockOffset is how far WallTime may be ahead of the store's clock and still count as real time.
const MaxClockOffset = time.Second

// WallTimeLead is how far a WallTime, which never decreases, is ahead of two times that can. It is zero on FoundationDB.
type WallTimeLead struct {
	// OverClock is the lead over the store's clock. Only a backward step of that clock takes it above MaxClockOffset.
	OverClock time.Duration
	// OverConfirmed is the lead over ReadVersion.GetConfirmedTime. It is at least OverClock.
	OverConfirmed time.Duration
}

// GetConfirmedTime returns the time by which data may be deleted: the store's clock without the forward
// steps that have yet to last for ClockConfirmationDelay. It is at most WallTime, and may decrease.
func (v ReadVersion) GetConfirmedTime() time.Time { return v.WallTime.Add(-v.Lead.OverConfirmed) }

// ClockHistory derives the confirmed time from the readings of a store's clock. Its zero value has no reading.
//
// Stored format: the sequencer's snapshot holds its JSON.
type ClockHistory struct {
	// PeriodNumber is that of the last reading. A period is ClockConfirmationDelay of store time, and the first is 1.
	PeriodNumber int64 `json:"period"`
	// An offset is a reading in Unix microseconds, less its store time. These are the lowest of two periods.
	MinOffset         int64 `json:"min_offset"`
	PreviousMinOffset int64 `json:"previous_min_offset"`
}

// AddReading records that the clock showed clockTime at storeTime, which must not decrease.
func (h *ClockHistory) AddReading(storeTime time.Duration, clockTime time.Time) {
	number, offset := int64(storeTime/ClockConfirmationDelay)+1, clockTime.UnixMicro()-storeTime.Microseconds()
	switch h.PeriodNumber {
	case 0:
		*h = ClockHistory{number, offset, offset}
	case number:
		h.MinOffset = min(h.MinOffset, offset)
	default:
		*h = ClockHistory{number, offset, h.MinOffset}
	}
}

// GetLead returns the lead of wallTime, given the last reading.
func (h *ClockHistory) GetLead(wallTime time.Time, storeTime time.Duration, clockTime time.Time) WallTimeLead {
	confirmedTime := time.UnixMicro(storeTime.Microseconds() + min(h.MinOffset, h.PreviousMinOffset))
	return WallTimeLead{wallTime.Sub(clockTime), wallTime.Sub(confirmedTime).Truncate(time.Microsecond)}
}
