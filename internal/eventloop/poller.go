package eventloop

import (
	"errors"
	"net"
	"sync"
	"time"
)

// maxSleep keeps a timeout within the range of every timer.
const maxSleep = 24 * time.Hour

// poller is a Loop's interface to the operating system. Only the worker collects and dispatches events.
type poller interface {
	// collectEvents returns when there is an event, after timeout, after wake, or earlier.
	// Unless includesRequests is true, it ignores the deferrable streams.
	collectEvents(timeout time.Duration, includesRequests bool)
	// collectRequestEvents adds the events of the deferrable streams, and does not wait.
	collectRequestEvents()
	// dispatchEvents notifies the observers of the collected events.
	dispatchEvents()
	// wake ends the current or the next collectEvents. It may follow close.
	wake()
	// openStream takes ownership of connection, unless it fails.
	openStream(connection net.Conn, observer observer, isDeferrable bool) (stream, error)
	watchDescriptor(descriptor int, job *Job) (stop func(), err error)
	close()
}

// stream is a connection that never blocks. After ErrWouldBlock, its observer is
// notified when a retry may succeed. The caller serializes all calls, and close is the last.
type stream interface {
	read(buffer []byte) (int, error)
	// write returns an error if it has not sent all of data. The next call then starts with the same remaining bytes.
	write(data []byte) (int, error)
	setDeferrable(isDeferrable bool) error
	// setPoller moves a stream that is not deferrable. The observer is then notified if the stream is ready.
	setPoller(target poller) error
	close()
}

type observer interface {
	notifyReady(isReadable, isWritable bool)
}

// portablePoller has no events of its own: the goroutines of its streams notify their observers.
type portablePoller struct {
	wakeup chan struct{}
	timer  *time.Timer
}

func newPortablePoller() *portablePoller {
	return &portablePoller{wakeup: make(chan struct{}, 1), timer: time.NewTimer(maxSleep)}
}

func (p *portablePoller) collectEvents(timeout time.Duration, _ bool) {
	switch {
	case timeout > never/2: // Without a timer, synctest can report a deadlock.
		<-p.wakeup
	case timeout > 0:
		p.timer.Reset(timeout)
		select {
		case <-p.wakeup:
		case <-p.timer.C:
		}
	}
}

func (p *portablePoller) collectRequestEvents() {}
func (p *portablePoller) dispatchEvents()       {}
func (p *portablePoller) wake()                 { sendSignal(p.wakeup) }
func (p *portablePoller) close()                { p.timer.Stop() }

func (p *portablePoller) openStream(connection net.Conn, observer observer, _ bool) (stream, error) {
	return newPortableStream(connection, observer), nil
}

func (p *portablePoller) watchDescriptor(int, *Job) (func(), error) {
	return nil, errors.ErrUnsupported
}

func sendSignal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

const (
	portableReadBytes  = 16 << 10
	portableWriteBytes = 256 << 10
)

// portableStream makes the blocking calls of any net.Conn on two goroutines.
type portableStream struct {
	connection              net.Conn
	observer                observer
	readSignal, writeSignal chan struct{}

	mutex     sync.Mutex
	unread    []byte
	readError error
	// output belongs to runWriter while isWriting. writtenCount is its result, until write reports it.
	output       []byte
	isWriting    bool
	writtenCount int
	writeError   error
}

func newPortableStream(connection net.Conn, observer observer) *portableStream {
	s := &portableStream{connection: connection, observer: observer, readSignal: make(chan struct{}, 1), writeSignal: make(chan struct{}, 1)}
	sendSignal(s.readSignal)
	go s.runReader()
	go s.runWriter()
	return s
}

func (s *portableStream) runReader() {
	buffer := make([]byte, portableReadBytes)
	for range s.readSignal {
		byteCount, err := s.connection.Read(buffer)
		s.mutex.Lock()
		s.unread, s.readError = buffer[:byteCount], err
		s.mutex.Unlock()
		s.observer.notifyReady(true, false)
	}
}

func (s *portableStream) read(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unread == nil { // runReader has the buffer.
		return 0, ErrWouldBlock
	}
	byteCount := copy(buffer, s.unread)
	s.unread = s.unread[byteCount:]
	if len(s.unread) == 0 && s.readError == nil {
		s.unread = nil
		sendSignal(s.readSignal)
	}
	if byteCount == 0 {
		return 0, s.readError
	}
	return byteCount, nil
}

func (s *portableStream) runWriter() {
	for range s.writeSignal {
		byteCount, err := s.connection.Write(s.output)
		s.mutex.Lock()
		s.isWriting, s.writtenCount, s.writeError = false, byteCount, err
		s.mutex.Unlock()
		s.observer.notifyReady(false, true)
	}
}

// write reports bytes only once the connection has taken them, so close loses none of those.
func (s *portableStream) write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isWriting {
		return 0, ErrWouldBlock
	}
	byteCount := s.writtenCount
	s.writtenCount, data = 0, data[byteCount:]
	if s.writeError != nil || len(data) == 0 {
		return byteCount, s.writeError
	}
	s.output, s.isWriting = append(s.output[:0], data[:min(len(data), portableWriteBytes)]...), true
	sendSignal(s.writeSignal)
	return byteCount, ErrWouldBlock
}

func (s *portableStream) setDeferrable(bool) error { return nil }
func (s *portableStream) setPoller(poller) error   { return nil }

func (s *portableStream) close() {
	close(s.readSignal)
	close(s.writeSignal)
	go s.connection.Close() // It may block, as that of TLS does.
}
