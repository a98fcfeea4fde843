// Package wire is a DynamoDB protocol client built for low CPU cost per call.
//
// It signs requests with SigV4, balances them over keep-alive connections to
// several endpoints, and retries an identical request on another endpoint.
// A Client is safe for concurrent use; each goroutine takes its own Caller.
package wire

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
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
	// An older idle connection is discarded before the server can close it.
	maxConnectionIdleTime = 20 * time.Second
)

// Options configures a Client.
type Options struct {
	Endpoints []string // HOST:PORT of each API node
	AccessKey string
	SecretKey string
	TLS       *tls.Config // nil selects plain HTTP
	// Dial defaults to TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// Client holds the connections and the health of each endpoint.
type Client struct {
	options      Options
	endpoints    []*Endpoint
	callers      sync.Pool
	cancel       context.CancelFunc
	healthChecks sync.WaitGroup
}

// Endpoint is one API node.
type Endpoint struct {
	address   string
	options   *Options
	inFlight  atomic.Int32
	unhealthy atomic.Bool // set by a transport error, cleared by a health check

	mutex sync.Mutex
	idle  []*connection // most recently used last
}

type connection struct {
	net.Conn
	reader   *bufio.Reader
	lastUsed time.Time
}

// NewClient validates options and starts the health checks. It opens no connection.
func NewClient(options Options) (*Client, error) {
	if len(options.Endpoints) == 0 {
		return nil, errors.New("at least one endpoint is required")
	}
	if options.Dial == nil {
		options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	client := &Client{options: options}
	for _, address := range options.Endpoints {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("endpoint %q must have the form HOST:PORT", address)
		}
		client.endpoints = append(client.endpoints, &Endpoint{address: address, options: &client.options})
	}
	ctx, cancel := context.WithCancel(context.Background())
	client.cancel = cancel
	for _, endpoint := range client.endpoints {
		client.healthChecks.Go(func() { endpoint.runHealthChecks(ctx) })
	}
	return client, nil
}

// Close stops the health checks and closes the idle connections.
func (c *Client) Close() {
	c.cancel()
	c.healthChecks.Wait()
	for _, endpoint := range c.endpoints {
		endpoint.closeIdleConnections()
	}
}

// CheckReachable returns an error unless at least one endpoint answers HTTP.
func (c *Client) CheckReachable() error {
	var failures []error
	for _, endpoint := range c.endpoints {
		_, err := endpoint.getHealthStatus()
		if err == nil {
			return nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", endpoint.address, err))
	}
	return fmt.Errorf("no endpoint is reachable: %w", errors.Join(failures...))
}

// SelectEndpoint returns the less busy of two healthy endpoints other than
// excluded, which may be nil. A paused endpoint therefore stops receiving calls
// long before the first of them times out.
func (c *Client) SelectEndpoint(excluded *Endpoint) *Endpoint {
	start := rand.IntN(len(c.endpoints))
	var first *Endpoint
	for offset := range c.endpoints {
		candidate := c.endpoints[(start+offset)%len(c.endpoints)]
		switch {
		case candidate == excluded || candidate.unhealthy.Load():
		case first == nil:
			first = candidate
		case candidate.inFlight.Load() < first.inFlight.Load():
			return candidate
		default:
			return first
		}
	}
	if first != nil {
		return first
	}
	if excluded != nil && !excluded.unhealthy.Load() {
		return excluded
	}
	return c.endpoints[start]
}

func (e *Endpoint) runHealthChecks(ctx context.Context) {
	for wait.Sleep(ctx, healthCheckInterval) {
		if e.unhealthy.Load() {
			status, err := e.getHealthStatus()
			e.unhealthy.Store(err != nil || status != fasthttp.StatusOK)
		}
	}
}

func (e *Endpoint) getHealthStatus() (int, error) {
	var response fasthttp.Response
	_, err := e.roundTrip([]byte("GET / HTTP/1.1\r\nHost: "+e.address+"\r\n\r\n"), &response, time.Now(), healthCheckTimeout)
	return response.StatusCode(), err
}

// roundTrip sends one HTTP message. After an error, sent says whether the server may have received it.
func (e *Endpoint) roundTrip(message []byte, response *fasthttp.Response, now time.Time, timeout time.Duration) (sent bool, err error) {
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
	conn, err := e.acquireConnection(now, timeout)
	if err != nil {
		return false, err
	}
	if err = conn.SetDeadline(now.Add(timeout)); err == nil {
		_, err = conn.Write(message)
	}
	if err == nil {
		err = response.Read(conn.reader)
	}
	if err != nil || response.ConnectionClose() {
		conn.Close()
		return true, err
	}
	conn.lastUsed = now
	e.mutex.Lock()
	e.idle = append(e.idle, conn)
	e.mutex.Unlock()
	return true, nil
}

func (e *Endpoint) acquireConnection(now time.Time, timeout time.Duration) (*connection, error) {
	e.mutex.Lock()
	if last := len(e.idle) - 1; last >= 0 && now.Sub(e.idle[last].lastUsed) < maxConnectionIdleTime {
		conn := e.idle[last]
		e.idle = e.idle[:last]
		e.mutex.Unlock()
		return conn, nil
	}
	expired := len(e.idle) > 0
	e.mutex.Unlock()
	if expired {
		e.closeIdleConnections()
	}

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
	return &connection{Conn: conn, reader: bufio.NewReader(conn)}, nil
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
