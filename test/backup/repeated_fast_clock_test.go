package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
)

// restartWithFastClock corrects the clock after duration, and waits for the snapshot of the chain that this starts.
// It returns the last second of the previous chain.
func (s *system) restartWithFastClock(offset, duration time.Duration) archive.Second {
	chainCount := len(s.getStatus().Chains)
	s.Machines[0].Shutdown()
	s.Machines[0].SetClockOffset(offset)
	s.Machines[0].Start()
	time.Sleep(duration)
	s.Machines[0].SetClockOffset(0)
	s.waitUntil("another chain has a snapshot", func() bool { return len(s.getStatus().Chains) > chainCount })
	time.Sleep(15 * time.Second)
	return s.getStatus().Chains[chainCount-1].LatestTime
}

func TestRepeatedRestartsWithAFastClockCostNoLaterSecond(t *testing.T) {
	for _, duration := range []time.Duration{2 * time.Second, 20 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				s.restartWithFastClock(2*time.Hour, 20*time.Second)
				for index := range 2 {
					s.restartWithFastClock(2*time.Hour, duration)
					second, items := s.saveItems(3+index, "a")
					s.requireRestorableTimes(map[archive.Second]bool{second: true})
					tableName := fmt.Sprint("copy", index)
					s.call("RestoreTableToPointInTime", restoreToTime, "accounts", tableName, second)
					s.requireItems(tableName, items)
				}
			})
		})
	}
}

func TestDowntimeAfterARestartWithAFastClockRestoresNoEarlierState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		lastSecond := s.restartWithFastClock(3*time.Minute, 20*time.Second)
		s.saveItems(3, "a")
		// The downtime covers the end of the first chain's skip, and every second that this chain saved after it.
		outage := s.restartStore(4 * time.Minute)
		time.Sleep(30 * time.Second)
		expected := map[archive.Second]bool{archive.GetSecond(time.Now()) - 5: true}
		for second := outage.EarliestTime + 1; second <= lastSecond; second++ {
			expected[second] = false
		}
		if lastSecond <= outage.EarliestTime || lastSecond >= outage.LatestTime {
			t.Fatalf("the first chain ends at %v, expected a second in the downtime %v", lastSecond, outage)
		}
		s.requireRestorableTimes(expected)
	})
}
