// Package wire is a DynamoDB protocol client built for low CPU cost per call.
//
// It signs requests with SigV4, balances them over keep-alive connections to
// several endpoints, and retries an identical request on another endpoint.
// A Client is safe for concurrent use; each goroutine takes its own Caller.
package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"
)

// Options configures a Client.
type Options struct {
	Endpoints []string // HOST:PORT of each API node
	AccessKey string
	SecretKey string
	TLS       *tls.Config // nil selects plain HTTP
	// GzipRecords requests compressed GetRecords responses, which trades CPU for bytes. It is off,
	// as in the AWS SDKs, and suits a network that is the limit. See journal/stream-consumers.md.
	GzipRecords bool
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

// ReserveConnections opens count connections, divided among the endpoints, and keeps
// them open, so that a burst of calls does not wait for handshakes.
func (c *Client) ReserveConnections(count int) {
	var dialers sync.WaitGroup
	for _, endpoint := range c.endpoints {
		endpoint.reservedCount.Store(int32(count / len(c.endpoints)))
		for first := range dialConcurrency {
			dialers.Go(func() {
				for index := first; index < count/len(c.endpoints); index += dialConcurrency {
					endpoint.addReservedConnection()
				}
			})
		}
	}
	dialers.Wait()
}

// CheckReachable returns an error unless at least one endpoint answers HTTP.
func (c *Client) CheckReachable() error {
	var failures []error
	for _, endpoint := range c.endpoints {
		_, err := endpoint.getStatus(nil, "/")
		if err == nil {
			return nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", endpoint.address, err))
	}
	return fmt.Errorf("no endpoint is reachable: %w", errors.Join(failures...))
}

// WaitUntilReachable waits up to timeout for a cluster that is still starting, and
// so refuses connections. It returns any other error of CheckReachable at once.
func (c *Client) WaitUntilReachable(ctx context.Context, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	return WaitUntil(ctx, func() (bool, error) {
		err := c.CheckReachable()
		if errors.Is(err, syscall.ECONNREFUSED) && time.Now().Before(deadline) {
			return false, nil
		}
		return true, err
	})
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
