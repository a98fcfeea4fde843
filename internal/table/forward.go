package table

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// The messages between API nodes, with big-endian integers:
//
//	call  = version, operation, token source, lane id (8), fingerprint (8), digest (16), body
//	reply = version, status, was queued, conflict count, key hash (8)*, encoded result
const (
	forwardVersion         = 1
	forwardHeaderSize      = 35
	forwardReplyHeaderSize = 4
)

// The status of a reply.
const (
	forwardExecuted = iota
	forwardReplayed
	// forwardOverloaded means that the owner wrote nothing.
	forwardOverloaded
	// forwardUnsettled tells the sender to execute the call itself.
	forwardUnsettled
)

const (
	// forwardTimeout is the longest stall that an unresponsive owner causes.
	forwardTimeout = 200 * time.Millisecond
	// forwardedCallTimeout outlasts forwardTimeout, because a call that times out
	// during a commit makes the outcome of its whole group unknown.
	forwardedCallTimeout = 2 * time.Second
)

var errBadForwardMessage = fmt.Errorf("table: forwarded message is truncated or does not have version %d", forwardVersion)

// forwardCall sends call to owner. If call is unfinished afterwards it may have
// committed, and its token settles that.
func (s *Service) forwardCall(ctx context.Context, call *writeCall, laneID uint64, owner *hotkey.Peer) (wasAnswered bool) {
	message := append(make([]byte, 0, forwardHeaderSize+len(call.request.Body)), forwardVersion, byte(call.request.Operation), byte(call.token.Source))
	message = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(message, laneID), call.token.Fingerprint)
	message = append(append(message, call.token.Digest[:]...), call.request.Body...)

	s.writeMetrics.forwards.Inc()
	forwardContext, cancel := context.WithTimeout(ctx, forwardTimeout)
	reply, err := s.config.Forward(forwardContext, owner.Address, message)
	cancel()
	if err == nil {
		err = call.applyForwardReply(reply)
	}
	if err == nil {
		owner.ReportSuccess()
		return true
	}
	call.mayHaveCommitted = true
	s.writeMetrics.forwardFailures.Inc()
	if ctx.Err() == nil && owner.ReportFailure() {
		s.logger.Warn("suspended forwarding to an API node", "address", owner.Address, "error", err)
	}
	return false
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
	default:
		c.mayHaveCommitted = true
	}
	return nil
}

// HandleForward executes a call that another node's Config.Forward sent. It does
// not retain message.
func (s *Service) HandleForward(ctx context.Context, message []byte) (reply []byte, err error) {
	if len(message) < forwardHeaderSize || message[0] != forwardVersion {
		return nil, errBadForwardMessage
	}
	request, err := s.config.DecodeWrite(WriteOperation(message[1]), message[forwardHeaderSize:])
	if err != nil {
		return nil, fmt.Errorf("table: decode forwarded call: %w", err)
	}
	call := &writeCall{request: request, isForwarded: true, token: token.Token{
		Source:      token.Source(message[2]),
		Fingerprint: binary.BigEndian.Uint64(message[11:]),
		Digest:      keys.TokenDigest(message[19:]),
	}}
	ctx, cancel := context.WithTimeout(ctx, forwardedCallTimeout)
	defer cancel()
	s.executeInLane(ctx, call, binary.BigEndian.Uint64(message[3:]))
	return call.encodeForwardReply(), nil
}

func (c *writeCall) encodeForwardReply() []byte {
	status := byte(forwardUnsettled)
	switch {
	case c.err == nil && c.isReplay:
		status = forwardReplayed
	case c.err == nil:
		status = forwardExecuted
	case errors.Is(c.err, kv.ErrOverloaded) && !c.mayHaveCommitted:
		status = forwardOverloaded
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
