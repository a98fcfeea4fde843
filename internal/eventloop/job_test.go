package eventloop

import (
	"testing"
	"testing/synctest"
)

func TestTickFollowsRequestsUnlessTheyAreABacklog(t *testing.T) {
	for requestCount, expected := range map[int]int{10: 10, 2 * minBacklogLength: 0} {
		synctest.Test(t, func(t *testing.T) {
			l, startedCount := NewPortable(), 0
			defer l.Close()
			l.NewJob(PriorityHigh, func() {
				for range requestCount {
					l.NewJob(PriorityLow, func() { startedCount++ }).Schedule()
				}
				l.NewTickJob(func() {
					if startedCount != expected {
						t.Errorf("the tick ran after %d of %d requests, expected %d", startedCount, requestCount, expected)
					}
				}).Schedule()
			}).Schedule()
		})
	}
}
