package eventloop

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hangupEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR

// epollStream is a TCP socket with edge-triggered events.
type epollStream struct {
	poller            *epollPoller
	observer          observer
	descriptor, epoll int
	// isReadable saves the system calls that would fail: a short read has emptied the
	// socket. The exception is the end of the input, which has no event of its own after data.
	isReadable, hasHangup atomic.Bool
}

func (p *epollPoller) openStream(connection net.Conn, observer observer, isDeferrable bool) (stream, error) {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return newPortableStream(connection, observer), nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &epollStream{poller: p, observer: observer, epoll: p.selectEpoll(isDeferrable)}
	controlError := raw.Control(func(original uintptr) { s.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlError, err); err != nil {
		return nil, err
	}
	if err := s.register(); err != nil {
		return nil, errors.Join(err, unix.Close(s.descriptor))
	}
	_ = tcp.Close() // This only removes the socket from the runtime's poller.
	return s, nil
}

func (p *epollPoller) selectEpoll(isDeferrable bool) int {
	if isDeferrable {
		return p.requestEpoll
	}
	return p.mainEpoll
}

func (s *epollStream) register() error {
	return s.poller.addDescriptor(s.epoll, s.descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP, s.handleEvents)
}

func (s *epollStream) setDeferrable(isDeferrable bool) error {
	s.poller.removeDescriptor(s.epoll, s.descriptor)
	s.epoll = s.poller.selectEpoll(isDeferrable)
	return s.register()
}

func (s *epollStream) setPoller(target poller) error {
	s.poller.removeDescriptor(s.epoll, s.descriptor)
	s.poller = target.(*epollPoller)
	s.epoll = s.poller.mainEpoll
	return s.register()
}

func (s *epollStream) close() {
	s.poller.removeDescriptor(s.epoll, s.descriptor)
	_ = unix.Close(s.descriptor)
}

func (s *epollStream) handleEvents(events uint32) {
	if events&hangupEvents != 0 {
		s.hasHangup.Store(true)
	}
	isReadable := events&(unix.EPOLLIN|hangupEvents) != 0
	if isReadable {
		s.isReadable.Store(true)
	}
	s.observer.notifyReady(isReadable, events&(unix.EPOLLOUT|hangupEvents) != 0)
}

func (s *epollStream) read(buffer []byte) (int, error) {
	if !s.isReadable.Swap(false) {
		return 0, ErrWouldBlock
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(s.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno == unix.EAGAIN {
		return 0, ErrWouldBlock
	}
	if errno != 0 || count == 0 || int(count) == len(buffer) || s.hasHangup.Load() {
		s.isReadable.Store(true)
	}
	switch {
	case errno != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: os.NewSyscallError("recvfrom", errno)}
	case count == 0:
		return 0, io.EOF
	}
	return int(count), nil
}

func (s *epollStream) write(data []byte) (sentCount int, err error) {
	for sentCount < len(data) {
		count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.descriptor), uintptr(unsafe.Pointer(&data[sentCount])), uintptr(len(data)-sentCount), unix.MSG_NOSIGNAL, 0, 0)
		if errno == unix.EAGAIN {
			return sentCount, ErrWouldBlock
		}
		if errno != 0 {
			return sentCount, &net.OpError{Op: "write", Net: "tcp", Err: os.NewSyscallError("sendto", errno)}
		}
		sentCount += int(count)
	}
	return sentCount, nil
}
