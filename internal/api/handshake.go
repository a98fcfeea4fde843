package api

import (
	"crypto/tls"
	"hash/crc32"
	"net"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/eventloop"
)

// While new connections queue for longBacklogTime, the handshakes of one client host finish together, once in each
// handshakeBatchInterval. A client such as Go's gives a new connection to its oldest waiting call, and
// closes it when that call times out. After a stall the oldest call is always about to, so connections
// that arrive one at a time are all lost. Of a batch, most reach calls that have time left.
// A batch must exceed the client's call rate times the latency; journal/overload.md compares intervals.
const (
	longBacklogTime        = maxBacklogTime / 4
	handshakeBatchInterval = time.Second
)

// getBatchDelay returns the time until the next batch of a client's host. Hosts have different
// phases, because the first calls of a batch wait for the ends of all its handshakes.
func getBatchDelay(client net.Addr, now time.Time) time.Duration {
	host, _, _ := net.SplitHostPort(client.String())
	phase := time.Duration(crc32.ChecksumIEEE([]byte(host)))
	return handshakeBatchInterval - (time.Duration(now.UnixNano())+phase)%handshakeBatchInterval
}

// transport is a connection's socket, below TLS. The Socket changes when it moves to another loop.
type transport struct {
	*eventloop.Socket
	// mutex guards the replacement and the attaching of Socket against its use by other goroutines.
	mutex sync.Mutex
	// joinsBatch delays the next Write.
	isHandshaking, joinsBatch bool
	handshakeTimer            cpuTimer
}

func (t *transport) Read(dst []byte) (int, error) {
	if t.isHandshaking {
		t.handshakeTimer.stop()
		defer t.handshakeTimer.start()
	}
	return t.Socket.Read(dst)
}

func (t *transport) Write(data []byte) (int, error) {
	if t.isHandshaking {
		t.handshakeTimer.stop()
		defer t.handshakeTimer.start()
	}
	if t.joinsBatch {
		t.joinsBatch = false
		time.Sleep(getBatchDelay(t.RemoteAddr(), time.Now()))
	}
	return t.Socket.Write(data)
}

// cpuTimer sums the CPU time of a goroutine, which must not block between start and stop. Elapsed
// time would count the wait for a core, and so lower the budget exactly when handshakes queue.
// Between start and stop the goroutine holds one of gate's handshake permits.
type cpuTimer struct {
	gate  *admission.Gate
	total time.Duration
}

func (t *cpuTimer) start() {
	t.gate.AcquireHandshakePermit()
	runtime.LockOSThread()
	t.total -= getThreadCPUTime()
}

func (t *cpuTimer) stop() {
	t.total += getThreadCPUTime()
	runtime.UnlockOSThread()
	t.gate.ReleaseHandshakePermit()
}

func getThreadCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // Its arguments are valid.
	return time.Duration(used.Nano())
}

// runHandshake charges the handshake's CPU time to the Gate's budget.
func (c *connection) runHandshake(backlogTime time.Duration) error {
	s, encrypted := c.server, tls.Server(&c.transport, c.server.tlsConfig)
	c.Conn, c.transport.isHandshaking, c.transport.joinsBatch = encrypted, true, backlogTime > longBacklogTime
	_ = c.SetDeadline(time.Now().Add(s.config.TransferTimeout)) // If it fails, so does the handshake.
	c.transport.handshakeTimer.gate = s.gate
	c.transport.handshakeTimer.start()
	err := encrypted.Handshake()
	c.transport.handshakeTimer.stop()
	c.transport.isHandshaking = false
	if state := encrypted.ConnectionState(); state.CipherSuite != 0 { // The key exchange has been paid for.
		eventloop.Note("H", c.transport.handshakeTimer.total)
		s.gate.RecordHandshake(c.transport.handshakeTimer.total)
		s.metrics.handshakes.WithLabelValues(strconv.FormatBool(state.DidResume)).Inc()
	}
	return err
}
