package api

import "slices"

const (
	// balancingGain is the part of a loop's distance from the mean busy share that one control interval corrects.
	balancingGain float64 = 0.3
	// A connection stays on its loop while its point is outside that loop's range by less than hysteresisShare
	// of the range. Otherwise the noise in the busy shares would move some connections in every interval.
	hysteresisShare float64 = 0.12
)

// loopWeights holds each active loop's share of the connections. The shares add up to 1, and a value is immutable.
//
// Equal shares would saturate the first loop, which also runs the store client, while the others sleep.
type loopWeights []float64

// mapToPoint maps a connection to a point from 0 to 1, so a small change of the weights moves few connections.
func mapToPoint(connectionNumber int) float64 {
	// Multiples of the golden ratio spread any run of consecutive numbers evenly.
	const goldenRatioFraction = 0x9e3779b9
	return float64(uint32(connectionNumber)*goldenRatioFraction) / (1 << 32)
}

// chooseIndex returns the loop for a connection that is on the loop at currentIndex, or on none if that is -1.
func (w loopWeights) chooseIndex(connectionNumber, currentIndex int) int {
	point := mapToPoint(connectionNumber)
	if currentIndex >= 0 && currentIndex < len(w) {
		start, weight := sumValues(w[:currentIndex]), w[currentIndex]
		if margin := hysteresisShare * weight; start-margin <= point && point < start+weight+margin {
			return currentIndex
		}
	}
	for index, weight := range w {
		point -= weight
		if point < 0 {
			return index
		}
	}
	return len(w) - 1
}

// resize removes the last loops, or adds loops that each get the mean share.
func (w loopWeights) resize(loopCount int) loopWeights {
	resized := slices.Clone(w[:min(len(w), loopCount)])
	for len(resized) < loopCount {
		resized = append(resized, 1/float64(len(w)))
	}
	return resized.normalize()
}

// balance moves weight from the busier loops to the others. busyShares has an element for each weight.
func (w loopWeights) balance(busyShares []float64) loopWeights {
	total := sumValues(busyShares)
	if total == 0 {
		return w
	}
	balanced, mean := make(loopWeights, len(w)), total/float64(len(w))
	for index, weight := range w {
		balanced[index] = max(weight+balancingGain*(mean-busyShares[index])/total, 0)
	}
	return balanced.normalize()
}

// normalize changes w, which must not be published yet.
func (w loopWeights) normalize() loopWeights {
	if sumValues(w) == 0 { // The removed loops had every connection.
		w[len(w)-1] = 1
	}
	total := sumValues(w)
	for index := range w {
		w[index] /= total
	}
	return w
}

func sumValues(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}
