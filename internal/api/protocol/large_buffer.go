package protocol

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/beacon-ledger/lamina/internal/admission"
)

// maxPooledCapacityBits keeps buffers of 4 MiB or more out of the pools.
const maxPooledCapacityBits int = 22

// largeBuffers holds *[]byte values with a capacity above admission.SmallCallCost, by the bit length of that capacity.
var largeBuffers [maxPooledCapacityBits + 1]sync.Pool

// GrowBuffer returns an empty buffer with a capacity of at least size: dst, which must be empty, or another in
// its place. A pooled one has less than twice size, so a call holds about the memory that it was charged.
func GrowBuffer(dst []byte, size int) []byte {
	if class := bits.Len(uint(size)); size > max(cap(dst), admission.SmallCallCost) && class <= maxPooledCapacityBits {
		// A buffer that is too small is dropped, so each pool converges on the largest size of its class.
		if pooled, isPooled := largeBuffers[class].Get().(*[]byte); isPooled && cap(*pooled) >= size {
			return (*pooled)[:0]
		}
	}
	return slices.Grow(dst, size)
}

// ReleaseLargeBuffer lets GrowBuffer return data, which the caller no longer uses.
func ReleaseLargeBuffer(data []byte) {
	if class := bits.Len(uint(cap(data))); class <= maxPooledCapacityBits {
		largeBuffers[class].Put(&data)
	}
}

// choosePageBuffer returns the buffer for a page of stream records, whose JSON is usually
// up to a third larger than estimatedSize. dst is empty.
func choosePageBuffer(dst []byte, estimatedSize int) []byte {
	return growForItems(dst, estimatedSize+estimatedSize/3)
}
