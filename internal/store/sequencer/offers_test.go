package sequencer

import (
	"math/rand/v2"
	"testing"
)

func TestOfferIsTheHighestIndexThatItsRecipientMakesAMajority(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		matchIndexes := make([]uint64, 3+random.IntN(5))
		for i := range matchIndexes {
			matchIndexes[i] = random.Uint64N(6)
		}
		recipient := random.IntN(len(matchIndexes))
		isMajority := func(index uint64) bool {
			count := 0
			for i, matchIndex := range matchIndexes {
				if i == recipient || matchIndex >= index {
					count++
				}
			}
			return count > len(matchIndexes)/2
		}
		if index := findOfferIndex(matchIndexes, recipient); !isMajority(index) || isMajority(index+1) {
			t.Fatalf("the offer to voter %d of %v is %d", recipient, matchIndexes, index)
		}
	}
}
