package main

import (
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/relay"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const resubscribeDelay = 50 * time.Millisecond

// subscriber stands for the order stream of one storage node.
type subscriber struct {
	transport *rpc.Client
	voter     string
	// parent is the address of its relay, or "".
	parent string
	// relay is nil unless other subscribers follow this one. Only then is every part decoded.
	relay    *relay.OrderRelay
	lastPart atomic.Pointer[[]byte]
}

// getVersion returns that of the last record received.
func (s *subscriber) getVersion() kv.Version {
	if part := s.lastPart.Load(); part != nil {
		if records, _ := wire.DecodeOrderRecords(*part); len(records) > 0 {
			return records[len(records)-1].Version
		}
	}
	return 0
}

func (s *subscriber) receivePart(part []byte) {
	s.lastPart.Store(&part)
	if s.relay != nil {
		if records, _ := wire.DecodeOrderRecords(part); len(records) > 0 {
			s.relay.Publish(part, records)
		}
	}
}

// subscribe follows the relay, and a voter for one hedge after each error of the relay.
func (s *subscriber) subscribe(isHedge bool) {
	address, method := s.parent, wire.MethodSubscribeRelay
	if isHedge || s.parent == "" {
		address, method = s.voter, wire.MethodSubscribeOrder
	}
	request := wire.SubscribeRequest{After: s.getVersion(), IsHedge: isHedge}
	s.transport.StartStream(address, method, request.Encode(), s.receivePart, func(_ []byte, err error) {
		if err == nil {
			s.subscribe(false)
		} else {
			time.AfterFunc(resubscribeDelay, func() { s.subscribe(s.parent != "") })
		}
	})
}
