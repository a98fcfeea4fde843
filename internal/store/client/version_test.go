package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestDelayedLeaderStateIsNotRecent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue versionQueue
		for delay, expected := range map[time.Duration]bool{time.Millisecond: true, 12 * time.Second: false} {
			requestTime := time.Now()
			time.Sleep(delay)
			queue.observeState(wire.LeaderState{Version: 1, WallTime: requestTime}, requestTime)
			if isRecent := queue.getRecentState() != nil; isRecent != expected {
				t.Errorf("a state that was delayed by %v is recent: %t; expected %t", delay, isRecent, expected)
			}
		}
	})
}
