package write

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// The messages between API nodes, with big-endian integers:
//
//	call  = version, messageCall, lane id (8), operation, token, body
//	reply = version, status, was queued, conflict count, key hash (8)*, encoded result
//	pause = version, messagePause, lane id (8), nanoseconds (8); its reply is empty
//	probe = version, messageProbe; its reply is empty
const (
	forwardVersion         = 2
	forwardHeaderSize      = 11
	maxForwardedTokenSize  = 50
	forwardReplyHeaderSize = 4
	pauseMessageSize       = 18
)

// The kind of a message.
const (
	messageCall = iota
	messagePause
	messageProbe
)

// The status of a reply.
const (
	forwardExecuted = iota
	forwardReplayed
	// forwardOverloaded means that the owner wrote nothing.
	forwardOverloaded
	// forwardUnsettled tells the sender to execute the call itself.
	forwardUnsettled
	// forwardTimedOut tells the sender to forward the call again. It may have committed.
	forwardTimedOut
)

// forwardedCallTimeout is far above a lane's longest queue, because a call that
// times out during a commit makes the outcome of its whole group unknown.
const forwardedCallTimeout = 2 * time.Second

var errBadForwardMessage = fmt.Errorf("table: forwarded message is truncated or does not have version %d", forwardVersion)

var errOwnerTimeout = errors.New("table: the forwarded call timed out on the lane's owner")

// forwardCall sends call to owner. If call is unfinished afterwards it may have
// committed, and its token settles that.
func (w *Writer) forwardCall(ctx context.Context, call *writeCall, laneID uint64, owner *hotkey.Peer) error {
	message := append(make([]byte, 0, forwardHeaderSize+maxForwardedTokenSize+len(call.request.Body)), forwardVersion, messageCall)
	message = append(binary.BigEndian.AppendUint64(message, laneID), byte(call.request.Operation))
	message = append(call.token.AppendForwarded(message), call.request.Body...)

	w.metrics.forwards.Inc()
	forwardContext, endCall := owner.StartCall(ctx)
	defer endCall()
	reply, err := w.config.Forward(forwardContext, owner.Address, message)
	if err == nil {
		err = call.applyForwardReply(reply)
	}
	if err != nil {
		call.mayHaveCommitted = true
	}
	if err != nil && !errors.Is(err, errOwnerTimeout) {
		w.metrics.forwardFailures.Inc()
		if forwardContext.Err() == nil {
			owner.Suspend()
		}
	}
	return err
}

// SendProbe is the hotkey.Probe of a Writer.
func (w *Writer) SendProbe(ctx context.Context, address string) error {
	_, err := w.config.Forward(ctx, address, []byte{forwardVersion, messageProbe})
	return err
}

// forwardPause asks owner to pause a lane.
func (w *Writer) forwardPause(ctx context.Context, laneID uint64, duration time.Duration, owner *hotkey.Peer) {
	message := binary.BigEndian.AppendUint64([]byte{forwardVersion, messagePause}, laneID)
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	// If the message is lost, the next conflict sends another.
	_, _ = w.config.Forward(ctx, owner.Address, binary.BigEndian.AppendUint64(message, uint64(duration)))
}

func (c *writeCall) applyForwardReply(reply []byte) error {
	if len(reply) < forwardReplyHeaderSize || reply[0] != forwardVersion || len(reply) < forwardReplyHeaderSize+8*int(reply[3]) {
		return errBadForwardMessage
	}
	status, rest := reply[1], reply[forwardReplyHeaderSize:]
	c.wasQueued = reply[2] != 0
	for range reply[3] {
		c.conflictHashes, rest = append(c.conflictHashes, binary.BigEndian.Uint64(rest)), rest[8:]
	}
	switch status {
	case forwardExecuted, forwardReplayed:
		var err error
		if c.result, err = decodeWriteResult(rest); err != nil {
			return err
		}
		c.isReplay = status == forwardReplayed
		c.finish(nil)
	case forwardOverloaded:
		c.abandon(kv.ErrOverloaded)
	case forwardTimedOut:
		return errOwnerTimeout
	default:
		c.mayHaveCommitted = true
	}
	return nil
}

// HandleForward executes a message that another node's Config.Forward sent. It does
// not retain message.
func (w *Writer) HandleForward(ctx context.Context, message []byte) (reply []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, forwardedCallTimeout)
	defer cancel()
	switch {
	case len(message) < 2 || message[0] != forwardVersion:
	case message[1] == messageCall && len(message) >= forwardHeaderSize:
		return w.executeForwardedCall(ctx, message)
	case message[1] == messagePause && len(message) == pauseMessageSize:
		w.lanes.Pause(binary.BigEndian.Uint64(message[2:]), min(time.Duration(binary.BigEndian.Uint64(message[10:])), maxLanePause))
		return nil, nil
	case message[1] == messageProbe:
		_, err := w.store.GetReadVersion(ctx)
		return nil, err
	}
	return nil, errBadForwardMessage
}

func (w *Writer) executeForwardedCall(ctx context.Context, message []byte) (reply []byte, err error) {
	callToken, body, ok := token.DecodeForwarded(message[forwardHeaderSize:])
	if !ok {
		return nil, errBadForwardMessage
	}
	request, err := w.config.DecodeWrite(Operation(message[forwardHeaderSize-1]), body)
	if err != nil {
		return nil, fmt.Errorf("table: decode forwarded call: %w", err)
	}
	call := &writeCall{request: request, isForwarded: true, token: callToken}
	w.executeInLane(ctx, call, binary.BigEndian.Uint64(message[2:]))
	return call.encodeForwardReply(errors.Is(ctx.Err(), context.DeadlineExceeded)), nil
}

func (c *writeCall) encodeForwardReply(hasTimedOut bool) []byte {
	status := byte(forwardUnsettled)
	switch {
	case c.err == nil && c.isReplay:
		status = forwardReplayed
	case c.err == nil:
		status = forwardExecuted
	case errors.Is(c.err, kv.ErrOverloaded) && !c.hasOtherAttempts():
		status = forwardOverloaded
	case hasTimedOut:
		status = forwardTimedOut
	}
	reply := []byte{forwardVersion, status, encodeBool(c.wasQueued), byte(len(c.conflictHashes))}
	for _, keyHash := range c.conflictHashes {
		reply = binary.BigEndian.AppendUint64(reply, keyHash)
	}
	if c.err != nil {
		return reply
	}
	result := c.result.inlineImages(c.request)
	return result.appendEncoded(reply)
}
