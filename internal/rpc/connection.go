package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	dialTimeout    = 2 * time.Second
	redialDelay    = 50 * time.Millisecond
	pingInterval   = 500 * time.Millisecond
	silenceTimeout = 3 * time.Second
)

// closeSocket never blocks. It skips the closing alert of TLS, which waits up to
// 5 s for a peer that has stopped reading. The framing already detects truncation.
func closeSocket(socket net.Conn) {
	if encrypted, isTLS := socket.(*tls.Conn); isTLS {
		socket = encrypted.NetConn()
	}
	_ = socket.Close()
}

type pendingCall struct {
	onPartial func([]byte)
	done      Callback
}

// clientConnection is the calling side of one connection.
type clientConnection struct {
	queue *sendQueue
	// hasSent and hasReceived are reset at each pingInterval.
	hasSent, hasReceived atomic.Bool

	mu         sync.Mutex
	lastCallID uint64
	calls      map[uint64]pendingCall
}

func (c *clientConnection) send(method Method, payload []byte) error {
	c.hasSent.Store(true)
	return c.queue.push(frame{method: method, payload: payload})
}

func (c *clientConnection) startCall(method Method, request []byte, call pendingCall) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastCallID++
	if err := c.queue.push(frame{method: method, callID: c.lastCallID, payload: request}); err != nil {
		return err
	}
	c.calls[c.lastCallID] = call
	return nil
}

// run serves the connection until it fails, then fails the calls in progress and returns the cause.
func (c *clientConnection) run(ctx context.Context, dial Dialer, address string) error {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	socket, err := dial(dialContext, address)
	cancel()
	if err == nil {
		err = c.exchangeFrames(ctx, socket)
	}
	err = fmt.Errorf("connection to %s: %w", address, err)
	c.mu.Lock()
	c.queue.close(err)
	calls := c.calls
	c.calls = nil
	c.mu.Unlock()
	for _, call := range calls {
		call.done(nil, err)
	}
	return err
}

func (c *clientConnection) exchangeFrames(ctx context.Context, socket net.Conn) error {
	ctx, fail := context.WithCancelCause(ctx)
	var workers sync.WaitGroup
	workers.Go(func() {
		_, err := io.WriteString(socket, preface)
		if err == nil {
			err = c.queue.writeFrames(socket)
		}
		// The reader fails too when the peer has closed, and it can tell a refusal of the protocol.
		if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
			return
		}
		fail(err)
	})
	workers.Go(func() { fail(c.readReplies(socket)) })
	fail(c.monitorPeer(ctx))
	c.queue.close(context.Cause(ctx))
	closeSocket(socket)
	workers.Wait()
	return context.Cause(ctx)
}

// monitorPeer pings a peer that has requests but sends nothing. It counts
// intervals instead of elapsed time, so a pause of this process is not a timeout.
func (c *clientConnection) monitorPeer(ctx context.Context) error {
	var silence time.Duration
	for wait.Sleep(ctx, pingInterval) {
		c.mu.Lock()
		isActive := c.hasSent.Swap(false) || len(c.calls) > 0
		c.mu.Unlock()
		if c.hasReceived.Swap(false) {
			silence = 0
		} else if isActive || silence > 0 {
			silence += pingInterval
			if silence >= silenceTimeout {
				return fmt.Errorf("no reply for %v", silenceTimeout)
			}
			_ = c.queue.push(frame{kind: kindPing}) // a full queue ends in the timeout
		}
	}
	return ErrClosed
}

func (c *clientConnection) readReplies(socket net.Conn) error {
	reader := bufio.NewReaderSize(&activityReader{socket, &c.hasReceived}, readBufferSize)
	if err := readServerPreface(reader); err != nil {
		return err
	}
	for {
		reply, err := readFrame(reader)
		if err != nil {
			return err
		}
		c.mu.Lock()
		call, isPending := c.calls[reply.callID]
		if reply.kind != kindPartialReply {
			delete(c.calls, reply.callID)
		}
		c.mu.Unlock()
		switch {
		case !isPending:
		case reply.kind == kindReply:
			call.done(reply.payload, nil)
		case reply.kind != kindPartialReply:
			call.done(nil, decodeError(reply.payload))
		case call.onPartial != nil:
			call.onPartial(reply.payload)
		}
	}
}

// activityReader records each read, so that a large frame on a slow link is not silence.
type activityReader struct {
	reader      io.Reader
	hasReceived *atomic.Bool
}

func (r *activityReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	r.hasReceived.Store(true)
	return byteCount, err
}
