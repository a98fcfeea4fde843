package runtimetune

import (
	"testing"
	"time"
)

func TestHeapGoalKeepsItsRecentPeakAndThenFalls(t *testing.T) {
	var goal heapGoal
	startTime := time.Now()
	for _, c := range []struct {
		elapsed         time.Duration
		liveBytes       uint64
		expectedPercent int
	}{
		{0, 500, 40}, {10 * time.Second, 1000, 40}, {20 * time.Second, 400, 250}, {30 * time.Second, 700, 100},
		{11*time.Second + peakLifetime, 490, 100}, {3 * peakLifetime, 300, 40}, {3 * peakLifetime, 2000, 40},
	} {
		actual := goal.choosePercent(heapSample{time: startTime.Add(c.elapsed), liveBytes: c.liveBytes})
		if actual != c.expectedPercent {
			t.Errorf("%+v: GOGC is %d", c, actual)
		}
	}
}
