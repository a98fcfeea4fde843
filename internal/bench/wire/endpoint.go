package wire

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	healthCheckInterval = 100 * time.Millisecond
	healthCheckTimeout  = time.Second
	// An older idle connection is used or closed before the server can close it.
	maxConnectionIdleTime = 20 * time.Second
	dialConcurrency       = 8
)

// Endpoint is one API node.
type Endpoint struct {
	address       string
	options       *Options
	inFlight      atomic.Int32
	reservedCount atomic.Int32 // the number of connections to keep open
	unhealthy     atomic.Bool  // set by a transport error, cleared by a health check

	mutex sync.Mutex
	idle  []*connection // most recently used last
}

type connection struct {
	net.Conn
	endpoint *Endpoint
	reader   *bufio.Reader
	lastUsed time.Time
}

func (e *Endpoint) runHealthChecks(ctx context.Context) {
	for wait.Sleep(ctx, healthCheckInterval) {
		if e.unhealthy.Load() {
			status, err := e.getHealthStatus(nil)
			e.unhealthy.Store(err != nil || status != fasthttp.StatusOK)
		}
		for conn := e.takeExpiredConnection(); conn != nil; conn = e.takeExpiredConnection() {
			if e.needsConnection() {
				_, _ = e.getHealthStatus(conn) // An error sets e.unhealthy.
			} else {
				conn.Close()
			}
			wait.Sleep(ctx, time.Millisecond) // Connections expire in bursts.
		}
		e.addReservedConnection()
	}
}

func (e *Endpoint) needsConnection() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return !e.unhealthy.Load() && int32(len(e.idle))+e.inFlight.Load() < e.reservedCount.Load()
}

func (e *Endpoint) addReservedConnection() {
	if e.needsConnection() {
		_, _ = e.getHealthStatus(nil) // An error sets e.unhealthy.
	}
}

// getHealthStatus uses conn, or a new connection if it is nil, and leaves it idle.
func (e *Endpoint) getHealthStatus(conn *connection) (int, error) {
	var response fasthttp.Response
	conn, _, err := e.roundTrip(conn, []byte("GET / HTTP/1.1\r\nHost: "+e.address+"\r\n\r\n"), &response, time.Now(), healthCheckTimeout)
	conn.release()
	return response.StatusCode(), err
}

// roundTrip sends one HTTP message on conn, or on a new connection if it is nil, and returns
// the connection if it is still open. After an error, sent says whether the server may have received the message.
func (e *Endpoint) roundTrip(conn *connection, message []byte, response *fasthttp.Response, now time.Time, timeout time.Duration) (open *connection, sent bool, err error) {
	e.inFlight.Add(1)
	defer func() {
		e.inFlight.Add(-1)
		if err != nil {
			e.unhealthy.Store(true)
		}
		// A timeout says nothing about the other connections, and reopening them would add to an overload.
		if err != nil && time.Since(now) < timeout {
			e.closeIdleConnections()
		}
	}()
	if conn == nil {
		if conn, err = e.dialConnection(timeout); err != nil {
			return nil, false, err
		}
	}
	if err = conn.SetDeadline(now.Add(timeout)); err == nil {
		_, err = conn.Write(message)
	}
	if err == nil {
		err = response.Header.Read(conn.reader)
	}
	if err == nil {
		err = response.ReadBody(conn.reader, 0) // Unlike Response.Read, it keeps a large buffer.
	}
	if err == nil && response.Header.ContentLength() == -1 {
		err = response.Header.ReadTrailer(conn.reader)
	}
	if err != nil || response.ConnectionClose() {
		conn.Close()
		return nil, true, err
	}
	conn.lastUsed = now
	return conn, true, nil
}

func (e *Endpoint) dialConnection(timeout time.Duration) (*connection, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	conn, err := e.options.Dial(ctx, e.address)
	if err != nil {
		return nil, err
	}
	if e.options.TLS != nil {
		config := e.options.TLS.Clone()
		config.ServerName, _, _ = net.SplitHostPort(e.address)
		conn = tls.Client(conn, config)
	}
	return &connection{Conn: conn, endpoint: e, reader: bufio.NewReader(conn)}, nil
}

// takeIdleConnection returns the most recently used connection, so that few are active, or nil.
func (e *Endpoint) takeIdleConnection() *connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	last := len(e.idle) - 1
	if last < 0 {
		return nil
	}
	conn := e.idle[last]
	e.idle = e.idle[:last]
	return conn
}

// takeExpiredConnection returns a connection that has been idle for maxConnectionIdleTime, or nil.
func (e *Endpoint) takeExpiredConnection() *connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.idle) == 0 || time.Since(e.idle[0].lastUsed) < maxConnectionIdleTime {
		return nil
	}
	conn := e.idle[0]
	e.idle = e.idle[1:]
	return conn
}

// release adds c, which may be nil, to the idle connections of its endpoint.
func (c *connection) release() {
	if c == nil {
		return
	}
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	c.endpoint.idle = append(c.endpoint.idle, c)
}

func (e *Endpoint) closeIdleConnections() {
	e.mutex.Lock()
	idle := e.idle
	e.idle = nil
	e.mutex.Unlock()
	for _, conn := range idle {
		conn.Close()
	}
}
