// Package rpc multiplexes calls, streamed replies and one-way messages over one
// connection per peer.
//
// Each side starts with the preface "LMNR" and ProtocolVersion as one byte. Each
// frame is a 4-byte payload length, a kind byte, a method byte and an 8-byte call
// id, little-endian, followed by the payload, which is an S2 block if the kind has
// compressedFlag. Frames that are queued during a write share the next write.
//
// Sending copies the payload and never blocks. A received payload is freshly
// allocated and belongs to the receiver. Authentication is the job of the
// Dialer and the net.Listener.
package rpc

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
)

// Method selects a handler. The store uses the values below 128.
type Method uint8

type frameKind uint8

const (
	kindRequest frameKind = iota // call id 0 expects no reply
	kindReply
	kindPartialReply
	kindError
	kindPing

	compressedFlag frameKind = 0x80
)

const (
	headerSize = 14

	// MaxPayloadSize bounds one request or reply.
	MaxPayloadSize = 64 << 20
	// maxQueuedBytes is the send queue size from which new frames are refused.
	maxQueuedBytes = 32 << 20
	// Below minCompressedBytes, a payload costs less to send than to compress.
	minCompressedBytes = 2 << 10
	maxRetainedBuffer  = 1 << 20
	readBufferSize     = 16 << 10
)

type frame struct {
	kind    frameKind
	method  Method
	callID  uint64
	payload []byte
}

func readFrame(reader *bufio.Reader) (frame, error) {
	header, err := reader.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	size := binary.LittleEndian.Uint32(header)
	if size > MaxPayloadSize {
		return frame{}, fmt.Errorf("rpc: payload size %d exceeds %d", size, MaxPayloadSize)
	}
	received := frame{frameKind(header[4]), Method(header[5]), binary.LittleEndian.Uint64(header[6:]), make([]byte, size)}
	_, _ = reader.Discard(headerSize) // cannot fail after Peek
	if _, err = io.ReadFull(reader, received.payload); err == nil && received.kind&compressedFlag != 0 {
		received.kind &^= compressedFlag
		received.payload, err = DecompressBlock(received.payload)
	}
	return received, err
}

func appendFrame(buffer []byte, f frame, mayCompress bool) []byte {
	isCompressed := mayCompress && len(f.payload) >= minCompressedBytes && len(f.payload) <= MaxPayloadSize/2
	if isCompressed {
		f.kind |= compressedFlag
	}
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(append(buffer, 0, 0, 0, 0, byte(f.kind), byte(f.method)), f.callID)
	if isCompressed {
		buffer = AppendCompressed(buffer, f.payload)
	} else {
		buffer = append(buffer, f.payload...)
	}
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-headerSize))
	return buffer
}

// sendQueue holds encoded frames until the connection's writer takes them.
type sendQueue struct {
	wakeup chan struct{}

	mu     sync.Mutex
	buffer []byte
	err    error // set once, by close
	// isLocal means that the peer is on this host, where compression saves no network bytes.
	isLocal bool
}

func newSendQueue() *sendQueue {
	return &sendQueue{wakeup: make(chan struct{}, 1)}
}

func (q *sendQueue) push(f frame) error {
	if len(f.payload) > MaxPayloadSize {
		return fmt.Errorf("rpc: payload size %d exceeds %d", len(f.payload), MaxPayloadSize)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.err != nil {
		return q.err
	}
	if len(q.buffer) >= maxQueuedBytes {
		return ErrQueueFull
	}
	q.buffer = appendFrame(q.buffer, f, !q.isLocal)
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
	return nil
}

func (q *sendQueue) getError() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.err
}

func (q *sendQueue) close(err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.err == nil {
		q.err, q.buffer = err, nil
		close(q.wakeup)
	}
}

// writeFrames writes queued frames until the queue is closed or a write fails.
func (q *sendQueue) writeFrames(socket net.Conn) error {
	q.mu.Lock()
	q.isLocal = isLocalPeer(socket)
	q.mu.Unlock()
	var pending []byte
	for range q.wakeup {
		q.mu.Lock()
		pending, q.buffer = q.buffer, pending[:0]
		q.mu.Unlock()
		if len(pending) == 0 {
			continue
		}
		if _, err := socket.Write(pending); err != nil {
			return err
		}
		if cap(pending) > maxRetainedBuffer {
			pending = nil
		}
	}
	return ErrClosed
}
