package wire

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
)

// The leader serves these methods.
const (
	// GetClock describes the cluster time.
	GetClock rpc.JSONMethod[struct{}, ClockStatus] = 26
	// ResetClock sets the cluster time back to the voters' clocks if ClockStatus.IsAhead, and returns the result.
	ResetClock rpc.JSONMethod[struct{}, ClockStatus] = 27
)

// ClockStatus describes the time of the order record at Version.
type ClockStatus struct {
	Version kv.Version `json:"version"`
	// WallTime is the cluster time, and ClockTime the median of the voters' clocks, which is not later.
	WallTime  time.Time `json:"wall_time"`
	ClockTime time.Time `json:"clock_time"`
	// Resets is oldest first.
	Resets []kv.ClockReset `json:"resets,omitempty"`
}

// GetOffset returns how far the cluster time is ahead of the voters' clocks.
func (s ClockStatus) GetOffset() time.Duration { return s.WallTime.Sub(s.ClockTime) }

// IsAhead reports whether the offset exceeds kv.MaxClockOffset.
func (s ClockStatus) IsAhead() bool { return s.GetOffset() > kv.MaxClockOffset }
