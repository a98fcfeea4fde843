// Package wait provides a sleep that a context can cancel.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration and returns true, or returns false when ctx ends.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	// Under the race detector, a timer of duration 0 can crash a synctest bubble.
	case <-time.After(max(duration, time.Nanosecond)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
