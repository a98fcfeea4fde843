package stream

import (
	"math/rand/v2"
	"testing"
)

func TestOrdinalsRiseAndIdentifyTheirCall(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var ordinals Ordinals
		maxChangeCount, previous, totalCount := 1+random.IntN(MaxCallChanges), -1, 0
		for isFirst := true; ordinals.HasRoom(); isFirst = false {
			changeCount := random.IntN(maxChangeCount + 1)
			ordinals.BeginCall(isFirst, changeCount)
			var first uint16
			for index := range changeCount {
				ordinal := ordinals.TakeNext()
				if index == 0 {
					first = ordinal
				}
				if int(ordinal) <= previous || getCallOrdinal(ordinal) != first {
					t.Fatalf("seed %d: ordinal %d follows %d and has the call %d, expected %d",
						seed, ordinal, previous, getCallOrdinal(ordinal), first)
				}
				previous = int(ordinal)
			}
			totalCount += changeCount
		}
		if totalCount < 3000 {
			t.Fatalf("seed %d: a commit holds %d changes, expected at least 3,000", seed, totalCount)
		}
	}
}

// Releases up to 0.3.0 numbered the changes of a group consecutively, and a group had at most 4,195.
func TestCommitOfAnEarlierReleaseIsOneCall(t *testing.T) {
	for ordinal := range uint16(4196) {
		if actual := getCallOrdinal(ordinal); actual != 0 {
			t.Fatalf("ordinal %d has the call %d, expected 0", ordinal, actual)
		}
	}
}
