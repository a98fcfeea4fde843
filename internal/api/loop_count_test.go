package api

import (
	"fmt"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func listActiveCounts(coreCount int, busyLoopCounts ...float64) (counts []int) {
	var policy loopCountPolicy
	activeCount := 1
	for _, busyLoopCount := range busyLoopCounts {
		activeCount = policy.chooseActiveCount(activeCount, loopDemand{
			now: time.Now(), busyLoopCount: busyLoopCount, countSpareCores: func() int { return max(coreCount-activeCount, 0) },
		})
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

func TestSaturatedLoopWithoutASpareCoreGetsAnotherForAWhile(t *testing.T) {
	var policy loopCountPolicy
	demand := loopDemand{now: time.Now(), busyLoopCount: 0.7, countSpareCores: func() int { return 0 }}
	laminatest.RequireEqual(t, "the count without a queue", policy.chooseActiveCount(1, demand), 1)
	demand.isSaturated = true
	laminatest.RequireEqual(t, "the count at the start of a queue", policy.chooseActiveCount(1, demand), 1)
	demand.now = demand.now.Add(crowdedStartDelay)
	laminatest.RequireEqual(t, "the count with a lasting queue", policy.chooseActiveCount(1, demand), 2)
	demand.isSaturated, demand.now = false, demand.now.Add(starvationMemory/2)
	laminatest.RequireEqual(t, "the count just after the queue", policy.chooseActiveCount(2, demand), 2)
	demand.now = demand.now.Add(starvationMemory)
	laminatest.RequireEqual(t, "the count long after the queue", policy.chooseActiveCount(2, demand), 1)
}

func TestShortBacklogsStartALoopOnlyOnASpareCore(t *testing.T) {
	for spareCoreCount, expectedCount := range []int{2, 3} {
		var policy loopCountPolicy
		demand := loopDemand{now: time.Now(), busyLoopCount: 1.7, countSpareCores: func() int { return spareCoreCount }}
		maxCount := 0
		for interval := range 100 {
			demand.isSaturated, demand.now = interval%5 > 0, demand.now.Add(crowdedStartDelay/5)
			maxCount = max(maxCount, policy.chooseActiveCount(2, demand))
		}
		laminatest.RequireEqual(t, fmt.Sprintf("the count with %d spare cores", spareCoreCount), maxCount, expectedCount)
	}
}

// The loops compute for half of their busy time, and 3 cores of CPU time would serve the load.
func TestLoopsSpreadOverCoresThatWithholdCPUTime(t *testing.T) {
	var policy loopCountPolicy
	activeCount, counts := 3, []int{}
	for _, neededCoreCount := range []float64{3, 3, 3, 3, 3, 3, 2.4, 1, 1, 1, 1, 1} {
		busyLoopCount := min(neededCoreCount, float64(activeCount)/2)
		activeCount = policy.chooseActiveCount(activeCount, loopDemand{
			now: time.Now(), busyLoopCount: busyLoopCount, elapsedLoopCount: 2 * busyLoopCount,
			isSaturated: busyLoopCount < neededCoreCount, countSpareCores: func() int { return 8 - activeCount },
		})
		counts = append(counts, activeCount)
	}
	laminatest.RequireEqual(t, "active loop counts", counts, []int{4, 5, 6, 7, 7, 7, 7, 6, 5, 4, 3, 3})
}
