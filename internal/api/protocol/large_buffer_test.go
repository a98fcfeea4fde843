package protocol

import (
	"math/rand/v2"
	"testing"
)

func TestGrownBufferFitsItsSizeWithoutMuchExcess(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		size := 1000 + random.IntN(1<<(14+random.IntN(10)))
		buffer := GrowBuffer(nil, size)
		if len(buffer) > 0 || cap(buffer) < size || cap(buffer) >= 2*size {
			t.Fatalf("a buffer for %d bytes has length %d and capacity %d", size, len(buffer), cap(buffer))
		}
		ReleaseLargeBuffer(append(buffer, "used"...))
	}
}
