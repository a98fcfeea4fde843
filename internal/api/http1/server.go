// Package http1 is a strict HTTP/1.1 server with one goroutine per connection.
//
// A request that arrives in one read is parsed in the connection's input buffer,
// with no copy, allocation or timer. Framing that a proxy could interpret
// differently is refused, and the connection is then closed. The handler bounds
// the size of a body; this package never buffers more than MaxHeadBytes of input.
package http1

import (
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	acceptRetryDelay     = 50 * time.Millisecond
	shutdownPollInterval = 10 * time.Millisecond
	// firstRequestTimeout is how long Shutdown waits for the first request of a new connection.
	firstRequestTimeout = time.Second
)

// Server serves one listener. All exported fields are required.
type Server struct {
	// NewHandler returns the handler of one connection, which must call
	// Exchange.WriteResponse once for each request.
	NewHandler func() func(*Exchange)
	// ReportAcceptError receives the cause of each connection that is not served.
	ReportAcceptError func(error)
	// TransferTimeout bounds the time to receive a request, and to send a response.
	// IdleTimeout bounds the time between requests. Either may end 1/8 early.
	TransferTimeout, IdleTimeout time.Duration
	MaxConnections               int

	date       atomic.Pointer[dateHeader]
	isDraining atomic.Bool
	mutex      sync.Mutex
	exchanges  map[*Exchange]struct{}
	goroutines sync.WaitGroup
}

var errConnectionLimit = errors.New("the number of open connections is at its limit")

// Serve accepts connections until listener is closed.
func (s *Server) Serve(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			s.ReportAcceptError(err)
			time.Sleep(acceptRetryDelay)
		case !s.startConnection(connection):
			s.ReportAcceptError(errors.Join(errConnectionLimit, connection.Close()))
		}
	}
}

func (s *Server) startConnection(connection net.Conn) (isStarted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.exchanges) >= s.MaxConnections {
		return false
	}
	if s.exchanges == nil {
		s.exchanges = map[*Exchange]struct{}{}
	}
	exchange := newExchange(s, connection)
	s.exchanges[exchange] = struct{}{}
	s.goroutines.Go(func() {
		exchange.serveRequests(s.NewHandler())
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.exchanges, exchange)
	})
	return true
}

// StartDraining makes each later response close its connection.
func (s *Server) StartDraining() { s.isDraining.Store(true) }

// IsDraining reports whether StartDraining or Shutdown has been called.
func (s *Server) IsDraining() bool { return s.isDraining.Load() }

// Shutdown closes the idle connections, and waits for the others to finish
// their request. Serve must have returned.
func (s *Server) Shutdown() {
	for s.StartDraining(); s.interruptIdleConnections() > 0; {
		time.Sleep(shutdownPollInterval)
	}
	s.goroutines.Wait()
}

func (s *Server) interruptIdleConnections() (openCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for exchange := range s.exchanges {
		if exchange.state.CompareAndSwap(stateIdle, stateClosing) ||
			(time.Since(exchange.acceptTime) >= firstRequestTimeout && exchange.state.CompareAndSwap(stateNew, stateClosing)) ||
			exchange.state.Load() == stateClosing {
			_ = exchange.connection.SetReadDeadline(time.Now()) // An error means that it is already closed.
		}
	}
	return len(s.exchanges)
}

type dateHeader struct {
	unixSecond int64
	line       string
}

func (s *Server) getDateLine(now time.Time) string {
	date := s.date.Load()
	if date == nil || date.unixSecond != now.Unix() {
		date = &dateHeader{now.Unix(), "Date: " + now.UTC().Format(http.TimeFormat) + "\r\n"}
		s.date.Store(date)
	}
	return date.line
}
