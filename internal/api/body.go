package api

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
)

const (
	// bodyReadIncrement is the first reservation for a body. Later ones double
	// it, so a client holds at most twice the bytes that it has really sent.
	bodyReadIncrement = 8 << 10

	maxPooledBufferBytes = 4 << 20
)

// buffer is pooled memory for a request or response body.
type buffer struct {
	data          []byte
	pool          *sync.Pool
	budget        *budget
	reservedBytes int
}

// Responses with many items have their own pool. Otherwise every buffer would grow to their size.
var (
	smallBuffers = sync.Pool{New: func() any { return new(buffer) }}
	largeBuffers = sync.Pool{New: smallBuffers.New}
)

func acquireBuffer(byteBudget *budget) *buffer { return acquirePooledBuffer(&smallBuffers, byteBudget) }

func acquireResponseBuffer(operation string, byteBudget *budget) *buffer {
	if operation == "GetRecords" || operation == "Scan" {
		return acquirePooledBuffer(&largeBuffers, byteBudget)
	}
	return acquireBuffer(byteBudget)
}

func acquirePooledBuffer(pool *sync.Pool, byteBudget *budget) *buffer {
	b := pool.Get().(*buffer)
	b.pool, b.budget = pool, byteBudget
	return b
}

func (b *buffer) release() {
	if b.reservedBytes > 0 {
		b.budget.release(b.reservedBytes)
	}
	if cap(b.data) <= maxPooledBufferBytes {
		pool := b.pool
		*b = buffer{data: b.data[:0]}
		pool.Put(b)
	}
}

// readBody fills b with all of source, up to protocol.MaxRequestBytes.
func (b *buffer) readBody(source io.Reader) error {
	for {
		if len(b.data) == b.reservedBytes {
			increment := min(max(b.reservedBytes, bodyReadIncrement), protocol.MaxRequestBytes+1-b.reservedBytes)
			if !b.budget.tryAcquire(increment) {
				return protocol.ErrOverloaded
			}
			b.reservedBytes += increment
			b.data = slices.Grow(b.data, increment)
		}
		byteCount, err := source.Read(b.data[len(b.data):b.reservedBytes])
		b.data = b.data[:len(b.data)+byteCount]
		switch {
		case len(b.data) > protocol.MaxRequestBytes:
			return protocol.ErrRequestTooLarge
		case err == io.EOF:
			return nil
		case err != nil:
			return translateReadError(err)
		}
	}
}

// decompressBody fills b with the gzip content of compressed.
func (b *buffer) decompressBody(compressed []byte) error {
	source, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return translateReadError(err)
	}
	return b.readBody(source)
}

var gzipWriters = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	return writer
}}

// compressBody fills b with the gzip form of content. The HTTP library's own
// functions return no output, and no error, when their work queue is full.
func (b *buffer) compressBody(content []byte) {
	writer, output := gzipWriters.Get().(*gzip.Writer), bytes.NewBuffer(b.data)
	writer.Reset(output)
	_, _ = writer.Write(content) // A bytes.Buffer cannot fail.
	_ = writer.Close()
	b.data, *output = output.Bytes(), bytes.Buffer{} // The pooled writer must not retain the memory.
	gzipWriters.Put(writer)
}

func translateReadError(err error) error {
	if networkError, ok := errors.AsType[net.Error](err); ok && networkError.Timeout() {
		return protocol.ErrRequestTimeout
	}
	return protocol.NewUnreadableRequestError(err.Error())
}
