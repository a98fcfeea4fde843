package eventloop

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestFollowerDefersAllButTheEndOfADeferral(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := NewPortable()
		defer source.Close()
		time.Sleep(time.Second) // The loops count time from different instants.
		follower := NewPortable()
		defer follower.Close()
		follower.FollowDeferrals(source)
		for _, c := range []struct{ deferral, expected time.Duration }{
			{16 * time.Millisecond, 12 * time.Millisecond}, {time.Millisecond, 500 * time.Microsecond}, {500 * time.Microsecond, 0},
		} {
			source.DeferRequestsUntil(time.Now().Add(c.deferral))
			follower.NewJob(PriorityNormal, func() {}).Schedule()
			synctest.Wait()
			follower.mutex.Lock()
			actual := follower.deferralEnd - follower.readClock()
			follower.mutex.Unlock()
			if actual != c.expected {
				t.Errorf("of a deferral of %v, the follower defers %v, expected %v", c.deferral, actual, c.expected)
			}
		}
	})
}
