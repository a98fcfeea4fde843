package api

import (
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func listActiveCounts(coreCount int, busyLoopCounts ...float64) (counts []int) {
	activeCount := 1
	for _, busyLoopCount := range busyLoopCounts {
		activeCount = chooseActiveCount(activeCount, busyLoopCount, func() int { return max(coreCount-activeCount, 0) })
		counts = append(counts, activeCount)
	}
	return counts
}

func TestActiveLoopCountFollowsTheLoad(t *testing.T) {
	laminatest.RequireEqual(t, "active loop counts", listActiveCounts(8, 0.63, 0.7, 1, 0.63, 1.4, 1.1, 0.55, 0), []int{1, 2, 2, 2, 3, 2, 1, 1})
}

func TestLastCoreGetsALoopOnlyNearSaturation(t *testing.T) {
	laminatest.RequireEqual(t, "active loop counts", listActiveCounts(3, 0.7, 1.4, 1.7, 1.8, 1.7, 1.6, 1.6, 0.7), []int{2, 2, 2, 3, 3, 2, 2, 2})
}
