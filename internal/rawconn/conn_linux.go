// Package rawconn reads and writes TCP sockets with system calls that bypass the Go
// scheduler. Sockets never block, so a thread has no reason to give up its processor,
// which the runtime's monitor otherwise hands to another thread during a slow send.
package rawconn

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"github.com/beacon-ledger/lamina/internal/knob"
)

type conn struct {
	*net.TCPConn
	raw         syscall.RawConn
	read, write transfer
	isHTTP bool
	lastRead time.Time
}

// transfer is the state of the one Read or Write in progress.
type transfer struct {
	attempt   func(descriptor uintptr) (isFinished bool)
	buffer    []byte
	byteCount int
	errno     syscall.Errno
}

func (t *transfer) bind(call, flags uintptr) {
	t.attempt = func(descriptor uintptr) bool {
		for {
			count, _, errno := syscall.RawSyscall6(call, descriptor, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)), flags, 0, 0)
			if errno != syscall.EINTR {
				t.byteCount, t.errno = int(count), errno
				return errno != syscall.EAGAIN
			}
		}
	}
}

func (t *transfer) run(wait func(func(uintptr) bool) error, name string, buffer []byte) (int, error) {
	t.buffer = buffer
	err := wait(t.attempt)
	t.buffer = nil
	if err != nil {
		return 0, err
	}
	if t.errno != 0 {
		return 0, &net.OpError{Op: name, Net: "tcp", Err: os.NewSyscallError(name, t.errno)}
	}
	return t.byteCount, nil
}

// Wrap returns socket itself unless it is a TCP connection. The result allows one reader and one writer at a time.
func Wrap(socket net.Conn) net.Conn {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	c := &conn{TCPConn: tcp}
	c.raw, _ = tcp.SyscallConn() // fails only for a nil connection
	c.read.bind(syscall.SYS_RECVFROM, 0)
	c.write.bind(syscall.SYS_SENDTO, syscall.MSG_NOSIGNAL)
	return c
}

func (c *conn) Read(buffer []byte) (int, error) {
	if !c.isHTTP {
		return c.readSocket(buffer)
	}
	if mode := knob.Get("qa", 0); mode == 2 || (mode == 1 && time.Since(c.lastRead) >= 30*time.Millisecond) {
		_ = c.raw.Control(func(descriptor uintptr) { _ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0) })
	}
	n, err := c.readSocket(buffer)
	c.lastRead = time.Now()
	return n, err
}

func (c *conn) readSocket(buffer []byte) (int, error) {
	if len(buffer) == 0 || !knob.On("raw") {
		return c.TCPConn.Read(buffer)
	}
	byteCount, err := c.read.run(c.raw.Read, "read", buffer)
	if byteCount == 0 && err == nil {
		return 0, io.EOF
	}
	return byteCount, err
}

func (c *conn) Write(data []byte) (writtenCount int, err error) {
	if !knob.On("raw") {
		return c.TCPConn.Write(data)
	}
	for writtenCount < len(data) && err == nil {
		var byteCount int
		byteCount, err = c.write.run(c.raw.Write, "write", data[writtenCount:])
		writtenCount += byteCount
	}
	return writtenCount, err
}

// Listener wraps each accepted connection.
type Listener struct {
	net.Listener
	IsHTTP bool
}

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	socket = Wrap(socket)
	if c, ok := socket.(*conn); ok {
		c.isHTTP = l.IsHTTP
	}
	return socket, err
}
