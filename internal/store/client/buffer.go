package client

import "sync"

// maxPooledBufferBytes covers the commit of a full group of payments.
const maxPooledBufferBytes int = 2 << 20

// buffer is memory for a request, which is free again once the transport has copied it.
type buffer struct{ data []byte }

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// acquireBuffer returns an empty buffer.
func acquireBuffer() *buffer { return buffers.Get().(*buffer) }

// release takes the slice that was built on b.data.
func (b *buffer) release(built []byte) {
	if cap(built) <= maxPooledBufferBytes {
		b.data = built[:0]
		buffers.Put(b)
	}
}
