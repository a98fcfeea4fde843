package pki

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
)

const (
	maxRecordSize       = 16 << 10
	coalescedWriteBytes = 256 << 10
)

var recordBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, coalescedWriteBytes) }}

// Conn is a TLS connection that sends the records of a large Write together.
// tls.Conn alone makes a system call, and wakes the peer, for each record.
type Conn struct {
	*tls.Conn
	socket *corkedSocket
}

func newConn(socket net.Conn, config *tls.Config, startTLS func(net.Conn, *tls.Config) *tls.Conn) *Conn {
	corked := &corkedSocket{Conn: socket}
	return &Conn{startTLS(corked, config), corked}
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (byteCount int, err error) {
	if len(data) > maxRecordSize {
		c.socket.isCorked.Store(true)
		byteCount, err = c.Conn.Write(data[:len(data)-maxRecordSize])
		if c.socket.isCorked.Store(false); err != nil {
			return byteCount, err
		}
	}
	lastCount, err := c.Conn.Write(data[byteCount:])
	return byteCount + lastCount, err
}

// corkedSocket buffers writes while isCorked is set. The next other write flushes them.
type corkedSocket struct {
	net.Conn
	isCorked atomic.Bool
	// buffer needs no lock, because tls.Conn serializes its calls of Write.
	buffer *bufio.Writer
}

func (s *corkedSocket) Write(record []byte) (int, error) {
	isCorked := s.isCorked.Load()
	if s.buffer == nil {
		if !isCorked {
			return s.Conn.Write(record)
		}
		s.buffer = recordBuffers.Get().(*bufio.Writer)
		s.buffer.Reset(s.Conn)
	}
	byteCount, err := s.buffer.Write(record)
	if err == nil && !isCorked {
		err = s.buffer.Flush()
		s.buffer.Reset(nil)
		recordBuffers.Put(s.buffer)
		s.buffer = nil
	}
	return byteCount, err
}

type listener struct {
	net.Listener
	config *tls.Config
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newConn(socket, l.config, tls.Server), nil
}
