package capture

import "time"

// GetLogTime returns a time by which the log has every commit so far. It is Now, unless the clock has stepped back.
func (s *Status) GetLogTime() time.Time {
	if s.Chain == nil {
		return s.Now
	}
	// The lag is how far Now is behind a clock that has run on steadily from the cursor.
	lag := s.CursorTime.Add(convertVersions(s.version - s.Cursor)).Sub(s.Now)
	return s.Now.Add(min(max(0, lag), maxClockStep))
}
