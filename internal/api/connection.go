package api

import (
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/eventloop"
)

const (
	// initialInputBytes holds the request of a payment, whose head and body are about 3 kB.
	initialInputBytes = 4 << 10
	// A response's head shares one write with up to maxJoinedBodyBytes of its body.
	maxJoinedBodyBytes = 15 << 10

	// A transfer is stalled if it has waited stallTimeout for minTransferProgress bytes.
	stallTimeout        = time.Second
	minTransferProgress = 128 << 10
)

// connection is a client's connection. Only its task uses it, except where a comment says otherwise.
type connection struct {
	net.Conn // transport, or TLS over it
	server   *Server
	task     *eventloop.Task
	loop     *eventloop.Loop
	// loopQueue is that of loop.
	loopQueue *admission.LoopQueue
	// number counts the Server's connections.
	number int

	// These are Unix times in nanoseconds, for other goroutines. lastCallTime is 0 before the first
	// authenticated call. stallTime is 0 unless a large transfer is waiting for the client.
	acceptTime              int64
	lastCallTime, stallTime atomic.Int64
	// isIdle means that the connection has no part of a request. Any goroutine may read it.
	isIdle atomic.Bool

	// isTransferring means that a body holds memory of the Gate while the client sends or reads it. The
	// transfer has since moved transferredBytes in transferWait, and both restart at minTransferProgress.
	isTransferring   bool
	transferredBytes int
	transferWait     time.Duration

	transport transport
	call
	fastPath     fastPathRequest
	initialInput [initialInputBytes]byte
}

func (s *Server) newConnection(accepted net.Conn) *connection {
	c := &connection{server: s, acceptTime: time.Now().UnixNano()}
	c.transport.Socket, c.Conn = eventloop.NewSocket(accepted), &c.transport
	c.isIdle.Store(true)
	s.connections.add(c)
	return c
}

// interruptRead ends the wait for a request, and does nothing to a call that has been received. Any goroutine may call it.
func (c *connection) interruptRead() {
	c.transport.mutex.Lock()
	defer c.transport.mutex.Unlock()
	_ = c.transport.SetReadDeadline(time.Now()) // It fails only if the connection has closed.
}

// abortTransfers fails all reads and writes. Any goroutine may call it.
func (c *connection) abortTransfers() {
	c.transport.mutex.Lock()
	defer c.transport.mutex.Unlock()
	c.transport.Abort()
}

// start runs on a goroutine of its own, because a handshake computes for longer than a batch of calls.
func (c *connection) start(backlogTime time.Duration) {
	s := c.server
	if s.tlsConfig != nil && c.runHandshake(backlogTime) != nil {
		c.finish()
		return
	}
	c.serveOnLoop(s.loops.chooseLoop(c.number, nil), c.transport.Socket, c.initialInput[:0])
}

func (c *connection) finish() {
	_ = c.Close() // The client needs nothing more.
	c.server.connections.remove(c)
}

// serveOnLoop gives c to a new task of loop. input is the start of the next request.
func (c *connection) serveOnLoop(loop *eventloop.Loop, socket *eventloop.Socket, input []byte) {
	loop.StartTask(eventloop.PriorityNormal, func(task *eventloop.Task) {
		c.transport.mutex.Lock()
		c.task, c.loop, c.transport.Socket = task, loop, socket
		c.loopQueue = c.server.loops.queues[loop]
		err := socket.AttachTask(task)
		c.transport.mutex.Unlock()
		hasMoved := err == nil && c.serveRequests(input)
		if !hasMoved {
			c.finish()
		}
	})
}

// serveRequests returns when c must close, or belongs to a task of another loop.
func (c *connection) serveRequests(input []byte) (hasMoved bool) {
	deadline := time.Now().Add(c.server.config.TransferTimeout)
	for isOpen := true; isOpen; deadline = c.endTime.Add(idleTimeout) {
		if len(input) == 0 {
			input = c.waitForRequest(deadline)
		}
		if len(input) == 0 {
			return false
		}
		if c.moveToChosenLoop(input) {
			return true
		}
		input, isOpen = c.serveRequest(input)
	}
	return false
}

// waitForRequest returns no input if the connection ends first. It then sends no
// response, which a client would take for the answer to its next request.
func (c *connection) waitForRequest(deadline time.Time) []byte {
	_ = c.transport.SetReadDeadline(deadline) // It cannot fail on an attached socket.
	c.isIdle.Store(true)
	byteCount, _ := c.Conn.Read(c.initialInput[:]) // The next read repeats an error.
	c.isIdle.Store(false)
	return c.initialInput[:byteCount]
}

func (c *connection) moveToChosenLoop(input []byte) (hasMoved bool) {
	chosen := c.server.loops.chooseLoop(c.number, c.loop)
	if chosen == c.loop || !c.server.loops.moves.Allow() {
		return false
	}
	socket, err := c.transport.Transfer()
	if err == nil {
		c.serveOnLoop(chosen, socket, input)
	}
	return err == nil
}

// serveRequest serves at least the request that starts in input, and returns the input after that.
func (c *connection) serveRequest(input []byte) (rest []byte, isOpen bool) {
	input, isFastPath, err := c.receiveFastPathRequest(input)
	if !isFastPath {
		isOpen = c.serveWithFallback(input, err)
		c.endTime = time.Now()
		return nil, isOpen
	}
	c.fastPath.input = input
	c.answerCall(&c.fastPath)
	err = c.writeFastPathResponse()
	c.releaseCall()
	if c.response.ErrorCode != "" || !c.request.IsInteractive() {
		c.task.Yield() // It may not have waited for the store, and a pipeline of such calls must not hold the loop.
	}
	return input[c.fastPath.size:], err == nil && !c.closesConnection
}

// receiveFastPathRequest extends input until it has a whole fast-path request, or cannot have one.
func (c *connection) receiveFastPathRequest(input []byte) (_ []byte, isFastPath bool, readError error) {
	result := parsedIncomplete
	for readCount := 0; ; readCount++ {
		if result == parsedIncomplete {
			result = c.fastPath.parseHead(input)
		}
		missingCount := 1
		if result == parsedFastPath {
			missingCount = c.fastPath.size - len(input)
		}
		if missingCount <= 0 || result == parsedOther || readError != nil {
			return input, missingCount <= 0, readError
		}
		if readCount == 0 {
			_ = c.transport.SetReadDeadline(time.Now().Add(c.server.config.TransferTimeout))
		}
		input = slices.Grow(input, missingCount)
		var byteCount int
		byteCount, readError = c.Conn.Read(input[len(input):cap(input)])
		input = input[:len(input)+byteCount]
	}
}

func (c *connection) writeFastPathResponse() error {
	body, message := c.response.Body, acquireBuffer()
	joinedCount := min(len(body), maxJoinedBodyBytes)
	message.data = append(c.appendResponseHead(message.data), body[:joinedCount]...)
	c.setTransferring(len(body) > admission.SmallCallCost)
	_ = c.transport.SetWriteDeadline(c.endTime.Add(c.server.config.TransferTimeout))
	_, err := c.Write(message.data)
	message.release()
	if err == nil && joinedCount < len(body) {
		_, err = c.Write(body[joinedCount:])
	}
	return err
}

func (c *connection) setTransferring(isTransferring bool) {
	c.isTransferring, c.transferredBytes, c.transferWait = isTransferring, 0, 0
}

func (c *connection) Read(dst []byte) (int, error) { return c.transferBytes(net.Conn.Read, dst) }

func (c *connection) Write(data []byte) (writtenCount int, err error) {
	for err == nil && writtenCount < len(data) { // Parts make the progress visible.
		var byteCount int
		byteCount, err = c.transferBytes(net.Conn.Write, data[writtenCount:min(writtenCount+minTransferProgress, len(data))])
		writtenCount += byteCount
	}
	return writtenCount, err
}

// transferBytes publishes, during a step of a large transfer, when that will count as stalled.
func (c *connection) transferBytes(transfer func(net.Conn, []byte) (int, error), data []byte) (int, error) {
	if !c.isTransferring {
		return transfer(c.Conn, data)
	}
	start := time.Now()
	c.stallTime.Store(start.Add(stallTimeout - c.transferWait).UnixNano())
	byteCount, err := transfer(c.Conn, data)
	c.stallTime.Store(0)
	c.transferredBytes += byteCount
	c.transferWait += time.Since(start)
	if c.transferredBytes >= minTransferProgress {
		c.setTransferring(true)
	}
	return byteCount, err
}
