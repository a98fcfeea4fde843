package api

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func (s *loopSet) setActiveCount(count int) { s.weights.Store(new(loopWeights{1}.resize(count))) }

func TestWeightsEqualizeBusyTime(t *testing.T) {
	for name, test := range map[string]struct {
		loopCount, connectionCount int
		// The first loop has clientLoad besides its connections, which together have connectionLoad.
		clientLoad, connectionLoad, maxBusyShare float64
	}{
		"two loops":              {2, 60, 0.4, 1.1, 0.8},
		"many connections":       {4, 10_000, 0.5, 2.3, 0.71},
		"client fills its loop":  {8, 500, 0.9, 4, 0.901},
		"client has no work":     {3, 200, 0, 1.8, 0.63},
		"no connection has work": {3, 200, 0, 0, 0},
	} {
		random, connectionLoads := rand.New(rand.NewPCG(1, 2)), make([]float64, test.connectionCount)
		for number := range connectionLoads {
			connectionLoads[number] = random.ExpFloat64()
		}
		scale, weights := test.connectionLoad/sumValues(connectionLoads), loopWeights{1}.resize(test.loopCount)
		loopIndexes := slices.Repeat([]int{-1}, test.connectionCount)
		for interval := range 40 {
			busyShares := make([]float64, test.loopCount)
			busyShares[0] = test.clientLoad
			for number, load := range connectionLoads {
				index := weights.chooseIndex(number, loopIndexes[number])
				loopIndexes[number] = index
				busyShares[index] = min(busyShares[index]+scale*load, 1)
			}
			if interval >= 20 && slices.Max(busyShares) > test.maxBusyShare {
				t.Errorf("%s, interval %d: busy shares %.2f, expected at most %v", name, interval, busyShares, test.maxBusyShare)
			}
			weights = weights.balance(busyShares)
			if math.Abs(sumValues(weights)-1) > 1e-9 || slices.Min(weights) < 0 {
				t.Fatalf("%s: weights = %v, expected shares that add up to 1", name, weights)
			}
		}
	}
}

func TestNoiseInBusySharesMovesFewConnections(t *testing.T) {
	const connectionCount, intervalCount, noiseDeviation = 2000, 300, 0.08
	for _, loopCount := range []int{2, 3, 4} {
		random, weights := rand.New(rand.NewPCG(1, 2)), loopWeights{1}.resize(loopCount)
		loopIndexes, moveCount, imbalanceSum := slices.Repeat([]int{-1}, connectionCount), 0, 0.0
		for range intervalCount {
			busyShares := make([]float64, loopCount)
			for number, previous := range loopIndexes {
				loopIndexes[number] = weights.chooseIndex(number, previous)
				busyShares[loopIndexes[number]] += 0.7 * float64(loopCount) / connectionCount
				if previous >= 0 && previous != loopIndexes[number] {
					moveCount++
				}
			}
			imbalanceSum += slices.Max(busyShares) - 0.7
			for index := range busyShares {
				busyShares[index] += noiseDeviation * random.NormFloat64()
			}
			weights = weights.balance(busyShares)
		}
		movedShare, imbalance := float64(moveCount)/connectionCount/intervalCount, imbalanceSum/intervalCount
		t.Logf("%d loops: %.4f of the connections move in an interval, imbalance %.3f", loopCount, movedShare, imbalance)
		if movedShare > 0.005 || imbalance > 0.05 {
			t.Errorf("%d loops: expected a moved share of at most 0.005, and an imbalance of at most 0.05", loopCount)
		}
	}
}

func TestResizedWeightsAddUpToOne(t *testing.T) {
	laminatest.RequireEqual(t, "after a start", loopWeights{1}.resize(2), loopWeights{0.5, 0.5})
	laminatest.RequireEqual(t, "after a stop", loopWeights{0.125, 0.375, 0.5}.resize(2), loopWeights{0.25, 0.75})
	laminatest.RequireEqual(t, "after a stop of the only used loop", loopWeights{0, 1}.resize(1), loopWeights{1})
}
