package api

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zlib"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
)

const (
	// A body is read in steps that double between these sizes, and each is charged when it has arrived.
	minBodyReadBytes = 8 << 10
	maxBodyReadBytes = 256 << 10
)

// buffer is pooled memory for a request or response body.
type buffer struct{ data []byte }

var smallBuffers = sync.Pool{New: func() any { return new(buffer) }}

func acquireBuffer() *buffer { return smallBuffers.Get().(*buffer) }

// release returns b, which may be nil, to the pool for its size. Otherwise every small buffer would
// in time grow to the size of a large body, and be held by a small call.
func (b *buffer) release() {
	if b == nil {
		return
	}
	if cap(b.data) > admission.SmallCallCost {
		protocol.ReleaseLargeBuffer(b.data)
		return
	}
	b.data = b.data[:0]
	smallBuffers.Put(b)
}

// readBody fills b with all of source, up to protocol.MaxRequestBytes, at the cost of ticket.
func (b *buffer) readBody(ticket *admission.Ticket, source io.Reader) error {
	for {
		stepSize := min(max(len(b.data), minBodyReadBytes), maxBodyReadBytes)
		b.data = slices.Grow(b.data, minBodyReadBytes)
		byteCount, readErr := source.Read(b.data[len(b.data):min(len(b.data)+stepSize, cap(b.data))])
		b.data = b.data[:len(b.data)+byteCount]
		if len(b.data) > protocol.MaxRequestBytes {
			return protocol.ErrRequestTooLarge
		}
		switch err := admission.Spend(ticket, admission.RequestByteCost*byteCount); {
		case err != nil || readErr == io.EOF:
			return err
		case readErr != nil:
			return translateReadError(readErr)
		}
	}
}

// decompressBody fills b with the content of compressed, which has the given Content-Encoding.
func (b *buffer) decompressBody(ticket *admission.Ticket, encoding, compressed []byte) (err error) {
	var source io.Reader
	switch {
	case bytes.EqualFold(encoding, []byte("gzip")):
		source, err = gzip.NewReader(bytes.NewReader(compressed))
	case bytes.EqualFold(encoding, []byte("deflate")):
		source, err = zlib.NewReader(bytes.NewReader(compressed))
	default:
		err = errors.New("Content-Encoding must be gzip, deflate or identity")
	}
	if err != nil {
		return translateReadError(err)
	}
	return b.readBody(ticket, source)
}

// gzipEncoder is a pool of writers of one level.
type gzipEncoder struct {
	level   int
	writers sync.Pool
}

var (
	// The stateless level has a hash table of 16 KiB. That of BestSpeed is larger than most responses, and seldom cached.
	matchingEncoder *gzipEncoder = &gzipEncoder{level: gzip.StatelessCompression}
	huffmanEncoder  *gzipEncoder = &gzipEncoder{level: gzip.HuffmanOnly}
)

// appendCompressed does not use the HTTP library's functions, which return no
// output, and no error, when their work queue is full.
func (e *gzipEncoder) appendCompressed(dst, content []byte) []byte {
	writer, isPooled := e.writers.Get().(*gzip.Writer)
	if !isPooled {
		writer, _ = gzip.NewWriterLevel(nil, e.level) // The level is valid.
	}
	output := bytes.NewBuffer(dst)
	writer.Reset(output)
	_, _ = writer.Write(content) // A bytes.Buffer cannot fail.
	_ = writer.Close()
	dst, *output = output.Bytes(), bytes.Buffer{} // The pooled writer must not retain the memory.
	e.writers.Put(writer)
	return dst
}

// compressBody fills b with the gzip form of content. matchingEncoder stores text without repeats, such
// as UUIDs or Base64, at its full size, so content that it cannot halve is also given to huffmanEncoder.
func (b *buffer) compressBody(content []byte) {
	b.data = matchingEncoder.appendCompressed(b.data, content)
	if matchedSize := len(b.data); matchedSize > len(content)/2 {
		both := huffmanEncoder.appendCompressed(b.data, content)
		if len(both)-matchedSize < matchedSize {
			b.data = slices.Delete(both, 0, matchedSize)
		}
	}
}

func translateReadError(err error) error {
	if networkError, ok := errors.AsType[net.Error](err); ok && networkError.Timeout() {
		return protocol.ErrRequestTimeout
	}
	return protocol.NewUnreadableRequestError(err.Error())
}
