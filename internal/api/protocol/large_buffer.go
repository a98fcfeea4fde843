package protocol

import (
	"sync"

	"github.com/beacon-ledger/lamina/internal/admission"
)

const maxPooledBufferBytes = 4 << 20

// largeBuffers holds *[]byte values with a capacity above admission.SmallCallCost.
var largeBuffers sync.Pool

// AcquireLargeBuffer returns an empty buffer, which may be nil. It can have megabytes
// of capacity, so a call must not hold it while it waits for admission.
func AcquireLargeBuffer() []byte {
	if pooled, isPooled := largeBuffers.Get().(*[]byte); isPooled {
		return (*pooled)[:0]
	}
	return nil
}

// ReleaseLargeBuffer lets AcquireLargeBuffer return data, which the caller no longer uses.
func ReleaseLargeBuffer(data []byte) {
	if cap(data) <= maxPooledBufferBytes {
		largeBuffers.Put(&data)
	}
}

// choosePageBuffer returns the buffer for a response of about jsonSize bytes. dst is empty.
func choosePageBuffer(dst []byte, jsonSize int) []byte {
	if jsonSize > admission.SmallCallCost {
		return AcquireLargeBuffer()
	}
	// One allocation suffices for a low estimate too. Appending would make a dozen, each a quarter larger.
	if cap(dst) < jsonSize {
		return make([]byte, 0, min(2*jsonSize, admission.SmallCallCost))
	}
	return dst
}
