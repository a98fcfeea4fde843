package wire

import (
	"bufio"
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/beacon-ledger/lamina/internal/base/wait"
)

const (
	healthCheckInterval = 100 * time.Millisecond
	healthCheckTimeout  = time.Second
	// An older idle connection is used or closed before the server can close it.
	maxConnectionIdleTime = 20 * time.Second
	// Connections that were opened together expire together, and are refreshed over refreshDuration.
	refreshDuration = 10 * time.Second
	dialConcurrency = 8
	// maxDemandDials bounds the concurrent dials for waiting calls, so that a stall does not fill the generator with handshakes.
	maxDemandDials = 16
)

// Endpoint is one API node.
type Endpoint struct {
	address       string
	options       *Options
	inFlight      atomic.Int32
	reservedCount atomic.Int32 // the number of connections to keep open
	unhealthy     atomic.Bool  // set by a transport error, cleared by a health check

	mutex sync.Mutex
	idle  []*connection // the one that the next call takes is last
	// waiters holds a chan dialResult for each call that needs a connection, so it is empty unless idle is.
	waiters   list.List
	dialCount int
}

type connection struct {
	net.Conn
	endpoint    *Endpoint
	reader      *bufio.Reader
	lastUsed    time.Time
	hasAnswered bool
}

func (e *Endpoint) runHealthChecks(ctx context.Context) {
	for wait.Sleep(ctx, healthCheckInterval) {
		if e.unhealthy.Load() {
			// A node that is cut off from the store answers any other path, and then holds each call until its timeout.
			status, err := e.getStatus(nil, "/ready")
			e.unhealthy.Store(err != nil || status != fasthttp.StatusOK)
		}
		for _, conn := range e.takeExpiredConnections() {
			if e.needsConnection() {
				_, _ = e.getStatus(conn, "/") // An error sets e.unhealthy.
			} else {
				conn.Close()
			}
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
		_, _ = e.getStatus(nil, "/") // An error sets e.unhealthy.
	}
}

// getStatus uses conn, or a new connection if it is nil, and leaves it as the last choice of the calls.
func (e *Endpoint) getStatus(conn *connection, path string) (int, error) {
	var response fasthttp.Response
	message := []byte("GET " + path + " HTTP/1.1\r\nHost: " + e.address + "\r\n\r\n")
	conn, _, err := e.roundTrip(conn, message, &response, time.Now(), healthCheckTimeout)
	if conn != nil {
		e.addSpareConnection(conn)
	}
	return response.StatusCode(), err
}

// addSpareConnection keeps conn from displacing the active connections, whose state is in the caches of both sides.
func (e *Endpoint) addSpareConnection(conn *connection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.idle) == 0 {
		e.deliverLocked(dialResult{conn: conn})
	} else {
		e.idle = slices.Insert(e.idle, 0, conn)
	}
}

// roundTrip sends one HTTP message on conn, or on a new connection if it is nil, and returns
// the connection if it is still open. After an error, sent says whether the server may have received the message.
func (e *Endpoint) roundTrip(conn *connection, message []byte, response *fasthttp.Response, now time.Time, timeout time.Duration) (open *connection, sent bool, err error) {
	wasWorking := conn != nil && conn.hasAnswered
	e.inFlight.Add(1)
	defer func() {
		e.inFlight.Add(-1)
		if err != nil {
			e.unhealthy.Store(true)
		}
		// A timeout or a shed new connection says nothing about the others, and reopening them would add to an overload.
		if err != nil && wasWorking && time.Since(now) < timeout {
			e.closeIdleConnections()
		}
	}()
	if conn == nil {
		conn, err = e.dialConnection(timeout)
		if err != nil {
			return nil, false, err
		}
	}
	err = conn.SetDeadline(now.Add(timeout))
	if err == nil {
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
	conn.lastUsed, conn.hasAnswered = now, true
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
		encrypted := tls.Client(conn, config)
		if err := encrypted.HandshakeContext(ctx); err != nil {
			conn.Close()
			return nil, err
		}
		conn = encrypted
	}
	return &connection{Conn: conn, endpoint: e, reader: bufio.NewReader(conn), lastUsed: time.Now()}, nil
}

// acquireConnection returns the most recently used idle connection, so that few are active. If
// there is none, it takes the next one that is released or opened, as the pools of the SDKs do.
func (e *Endpoint) acquireConnection(timeout time.Duration) (conn *connection, hasWaited bool, err error) {
	e.mutex.Lock()
	if last := len(e.idle) - 1; last >= 0 {
		conn, e.idle = e.idle[last], e.idle[:last]
		e.mutex.Unlock()
		return conn, false, nil
	}
	result := make(chan dialResult, 1)
	waiter := e.waiters.PushBack(result)
	if e.dialCount < maxDemandDials {
		e.dialCount++
		go e.dialForWaiters(timeout)
	}
	e.mutex.Unlock()

	e.inFlight.Add(1)
	defer e.inFlight.Add(-1)
	defer time.AfterFunc(timeout, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.waiters.Remove(waiter)
		select {
		case result <- dialResult{err: fmt.Errorf("no connection to %s within %v: %w", e.address, timeout, os.ErrDeadlineExceeded)}:
		default: // It has just got one.
		}
	}).Stop()
	acquired := <-result
	if acquired.err != nil {
		e.unhealthy.Store(true)
	}
	return acquired.conn, true, acquired.err
}

type dialResult struct {
	conn *connection
	err  error
}

// dialForWaiters opens connections while there are more waiters than other dialers. A failure goes to the oldest waiter.
func (e *Endpoint) dialForWaiters(timeout time.Duration) {
	for isNeeded := true; isNeeded; {
		conn, err := e.dialConnection(timeout)
		e.mutex.Lock()
		e.deliverLocked(dialResult{conn, err})
		isNeeded = e.waiters.Len() >= e.dialCount
		if !isNeeded {
			e.dialCount--
		}
		e.mutex.Unlock()
	}
}

func (e *Endpoint) deliverLocked(result dialResult) {
	if oldest := e.waiters.Front(); oldest != nil {
		e.waiters.Remove(oldest).(chan dialResult) <- result
	} else if result.err == nil {
		e.idle = append(e.idle, result.conn)
	}
}

// takeExpiredConnections returns one healthCheckInterval's share of those that have been idle for maxConnectionIdleTime.
func (e *Endpoint) takeExpiredConnections() (expired []*connection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now, maxCount := time.Now(), 1+len(e.idle)/int(refreshDuration/healthCheckInterval)
	e.idle = slices.DeleteFunc(e.idle, func(conn *connection) bool {
		isTaken := len(expired) < maxCount && now.Sub(conn.lastUsed) >= maxConnectionIdleTime
		if isTaken {
			expired = append(expired, conn)
		}
		return isTaken
	})
	return expired
}

// release adds c, which may be nil, to the idle connections of its endpoint.
func (c *connection) release() {
	if c == nil {
		return
	}
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	c.endpoint.deliverLocked(dialResult{conn: c})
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
