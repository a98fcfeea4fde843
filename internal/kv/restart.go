package kv

import "time"

const (
	// MinRestartPause is the least advance of the wall time at a Restart.
	MinRestartPause = time.Second
	// MaxRestartCount bounds the result of Store.ListRestarts, which omits older ones.
	MaxRestartCount = 256
)

// Restart is a point at which the store resumed after a pause without a leader. Versions stand still in a pause, so
// a start from a copy of the data directories issues the original's later versions again. Only TimeMicros differs.
//
// Stored format: the sequencer's snapshot holds its JSON.
type Restart struct {
	// LastVersion is the last version before the pause.
	LastVersion Version `json:"last_version"`
	// TimeMicros is the wall time of the next version, in Unix microseconds.
	TimeMicros int64 `json:"time_micros"`
}
