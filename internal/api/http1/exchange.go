package http1

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxCopiedBytes is the largest response body that is copied behind its head.
	MaxCopiedBytes = 16 << 10
	// lingerTimeout is how long a closing connection discards the rest of a request.
	lingerTimeout = 500 * time.Millisecond
)

// The values of Exchange.state.
const (
	stateNew int32 = iota
	stateActive
	stateIdle
	stateClosing
)

// Exchange is a connection and its current request. The strings and bytes of a
// request are valid only until its handler returns.
type Exchange struct {
	request
	server     *Server
	connection net.Conn
	input      bufio.Reader
	state      atomic.Int32

	readDeadline, writeDeadline, acceptTime time.Time
	// fields[:fieldCount] are the header fields of request.
	fields [maxFieldCount]field
}

func newExchange(server *Server, connection net.Conn) *Exchange {
	return &Exchange{server: server, connection: connection, input: *bufio.NewReaderSize(connection, MaxHeadBytes), acceptTime: time.Now()}
}

func (e *Exchange) serveRequests(handle func(*Exchange)) {
	defer e.connection.Close()
	e.setReadTimeout(e.acceptTime, e.server.TransferTimeout)
	e.setWriteTimeout(e.acceptTime) // For a TLS handshake.
	for state := stateNew; ; state = stateIdle {
		// Before a request's first byte, a client would take any response for the answer to its next request.
		if _, err := e.input.Peek(1); err != nil || !e.state.CompareAndSwap(state, stateActive) {
			return
		}
		e.request = request{StartTime: time.Now()}
		e.Err = e.readHead()
		if handle(e); e.closesConnection {
			e.discardInput()
			return
		}
		e.state.Store(stateIdle)
	}
}

// discardInput precedes Close, which resets a connection that has unread input.
// The client could then lose the response.
func (e *Exchange) discardInput() {
	halfCloser, ok := e.connection.(interface{ CloseWrite() error })
	if ok && (!e.isFullyRead() || e.input.Buffered() > 0) && halfCloser.CloseWrite() == nil {
		e.setReadTimeout(time.Now(), lingerTimeout)
		_, _ = io.Copy(io.Discard, e.connection) // Any error ends the connection.
	}
}

// updateDeadline leaves a deadline that is at most timeout/8 too early, so a busy
// connection rarely changes its timers.
func updateDeadline(deadline *time.Time, now time.Time, timeout time.Duration) (hasChanged bool) {
	if remaining := deadline.Sub(now); remaining <= timeout && remaining >= timeout-timeout/8 {
		return false
	}
	*deadline = now.Add(timeout)
	return true
}

func (e *Exchange) setReadTimeout(now time.Time, timeout time.Duration) {
	if updateDeadline(&e.readDeadline, now, timeout) {
		_ = e.connection.SetReadDeadline(e.readDeadline) // The next read reports a closed connection.
	}
}

func (e *Exchange) setWriteTimeout(now time.Time) {
	if updateDeadline(&e.writeDeadline, now, e.server.TransferTimeout) {
		_ = e.connection.SetWriteDeadline(e.writeDeadline) // The next write reports a closed connection.
	}
}

var outputBuffers = sync.Pool{New: func() any { return new([]byte) }}

// WriteResponse sends a response, and returns when body is no longer needed. Each
// of headerLines must end with CRLF and hold no text from the request. The connection
// is closed afterwards if the write fails or the request was not fully read.
func (e *Exchange) WriteResponse(status int, headerLines, body []byte) {
	now := time.Now()
	buffer := outputBuffers.Get().(*[]byte)
	defer outputBuffers.Put(buffer)
	output := append((*buffer)[:0], "HTTP/1.1 "...)
	if status == http.StatusOK {
		output = append(output, "200 OK"...)
	} else {
		output = append(append(strconv.AppendInt(output, int64(status), 10), ' '), http.StatusText(status)...)
	}
	output = strconv.AppendInt(append(output, "\r\nContent-Length: "...), int64(len(body)), 10)
	output = append(append(append(output, "\r\n"...), e.server.getDateLine(now)...), headerLines...)
	if e.closesConnection = e.closesConnection || !e.isFullyRead() || e.server.IsDraining(); e.closesConnection {
		output = append(output, "Connection: close\r\n"...)
	}
	output = append(output, "\r\n"...)
	if e.Method == http.MethodHead {
		body = nil
	}

	e.setWriteTimeout(now)
	var err error
	if len(body) <= MaxCopiedBytes {
		output = append(output, body...)
		_, err = e.connection.Write(output)
	} else {
		_, err = (&net.Buffers{output, body}).WriteTo(e.connection)
	}
	*buffer, e.closesConnection = output, e.closesConnection || err != nil
	e.setReadTimeout(now, e.server.IdleTimeout)
}
