// Package hostcache dials host names whose lookups may take longer than a dial's timeout, as while the first
// name server is silent. A lookup outlasts the dial that started it, and later dials use its result.
//
// A remembered address may have passed to another host, so the caller must check who answers.
package hostcache

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"sync"
	"time"
)

const (
	// refreshTimeout is the age of a lookup from which dials use the previous result instead of waiting.
	refreshTimeout = 250 * time.Millisecond
	// retention is how long a host that is not dialed stays in the cache, at least.
	retention = time.Hour
)

// Cache is safe for concurrent use.
type Cache struct {
	lookupHost func(ctx context.Context, host string) ([]string, error)

	mu sync.Mutex
	// lookups holds the last lookup of each host.
	lookups map[string]*lookup
}

type lookup struct {
	startTime time.Time
	// previous holds the host's last known IP addresses at startTime.
	previous []string
	// done is closed once addresses and err are set.
	done      chan struct{}
	addresses []string
	err       error
}

// New returns a Cache on lookupHost, which must have a timeout of its own, as net.Resolver.LookupHost does.
func New(lookupHost func(ctx context.Context, host string) ([]string, error)) *Cache {
	return &Cache{lookupHost: lookupHost, lookups: map[string]*lookup{}}
}

// Dial opens a TCP connection to a HOST:PORT address. The host's IP addresses share the time until ctx ends.
func (c *Cache) Dial(ctx context.Context, dialer net.Dialer, address string) (connection net.Conn, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return dialer.DialContext(ctx, "tcp", address)
	}
	addresses, err := c.resolveHost(ctx, host)
	for index, ip := range addresses {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			dialer.Timeout = time.Until(deadline) / time.Duration(len(addresses)-index)
		}
		connection, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip, port))
		if err == nil {
			break
		}
	}
	return connection, err
}

func (c *Cache) resolveHost(ctx context.Context, host string) ([]string, error) {
	current := c.startLookup(host)
	var refreshExpired <-chan time.Time
	if len(current.previous) > 0 {
		refreshExpired = time.After(refreshTimeout - time.Since(current.startTime))
	}
	select {
	case <-current.done:
		return current.addresses, current.err
	case <-refreshExpired:
		return current.previous, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("lookup %s: no name server has answered: %w", host, ctx.Err())
	}
}

// startLookup returns the lookup of host that is in progress, or else a new one.
func (c *Cache) startLookup(host string) *lookup {
	c.mu.Lock()
	defer c.mu.Unlock()
	started := &lookup{startTime: time.Now(), done: make(chan struct{})}
	if last := c.lookups[host]; last != nil {
		select {
		case <-last.done:
			started.previous = last.addresses
		default:
			return last
		}
	} else {
		maps.DeleteFunc(c.lookups, func(_ string, other *lookup) bool { return time.Since(other.startTime) > retention })
	}
	c.lookups[host] = started
	go func() {
		defer close(started.done)
		started.addresses, started.err = c.lookupHost(context.Background(), host)
		if failure, isDNS := errors.AsType[*net.DNSError](started.err); isDNS && !failure.IsNotFound && len(started.previous) > 0 {
			started.addresses, started.err = started.previous, nil
		}
	}()
	return started
}
