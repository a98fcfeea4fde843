//go:build !linux

package arrival

// NewTimer returns a Timer on the system's clock.
func NewTimer() (Timer, error) { return Timer{}, nil }
