package hostcache

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// answer is what a name server returns, after delay.
type answer struct {
	delay     time.Duration
	addresses []string
	err       error
}

// newTestCache returns a Cache whose lookups get the current value of next.
func newTestCache(next *atomic.Pointer[answer]) *Cache {
	return New(func(context.Context, string) ([]string, error) {
		current := next.Load()
		time.Sleep(current.delay)
		return current.addresses, current.err
	})
}

func TestResolutionFollowsSlowAndFailingNameServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dialTimeout, slowDelay = 2 * time.Second, 5 * time.Second
		first, second, third := []string{"192.0.2.1"}, []string{"192.0.2.2"}, []string{"192.0.2.3"}
		var next atomic.Pointer[answer]
		cache := newTestCache(&next)
		for index, step := range []struct {
			answer   answer
			expected []string
		}{
			{answer{delay: slowDelay, addresses: first}, nil},
			{answer{delay: slowDelay, addresses: second}, first},
			{answer{err: &net.DNSError{IsTimeout: true}}, second},
			{answer{addresses: third}, third},
			{answer{err: &net.DNSError{IsNotFound: true}}, nil},
			{answer{err: &net.DNSError{IsTimeout: true}}, nil},
		} {
			next.Store(&step.answer)
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			addresses, err := cache.resolveHost(ctx, "store-1")
			cancel()
			if !slices.Equal(addresses, step.expected) || (err == nil) != (step.expected != nil) {
				t.Errorf("step %d: addresses %q, error %v; expected %q", index, addresses, err, step.expected)
			}
			time.Sleep(slowDelay)
		}
	})
}

func TestUnusedHostIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var next atomic.Pointer[answer]
		next.Store(&answer{err: errors.New("injected failure")})
		cache := newTestCache(&next)
		_, _ = cache.resolveHost(t.Context(), "former")
		time.Sleep(2 * retention)
		_, _ = cache.resolveHost(t.Context(), "current")
		if len(cache.lookups) != 1 {
			t.Errorf("the cache has %d hosts; expected 1", len(cache.lookups))
		}
	})
}

func TestDialTriesEachAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	var next atomic.Pointer[answer]
	next.Store(&answer{addresses: []string{"::1", "127.0.0.1"}})
	connection, err := newTestCache(&next).Dial(t.Context(), net.Dialer{}, net.JoinHostPort("store-1", port))
	if err != nil {
		t.Fatal(err)
	}
	_ = connection.Close()
}
