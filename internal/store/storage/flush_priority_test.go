package storage

import "testing"

// Other processes make every background flush late, and no foreground flush.
func TestLateFlushKeepsTheFollowingOnesInTheForeground(t *testing.T) {
	var f flusher
	lateCount := 0
	for range 100 {
		isBackground := f.remainingForegroundCount == 0
		if isBackground {
			lateCount++
		}
		f.updatePriority(isBackground)
	}
	if lateCount < 2 || lateCount > 4 {
		t.Errorf("%d of 100 flushes ran in the background, expected 2 to 4", lateCount)
	}
}
