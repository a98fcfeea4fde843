package locator

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file reaches the leader through a follower while the direct link is cut.

const (
	// relayDelay exceeds the time in which the followers give up a leader that has failed.
	relayDelay = 600 * time.Millisecond
	// relayTimeout is the time without a relayed probe after which another follower replaces the relay.
	relayTimeout = 200 * time.Millisecond
	// A relay asks for another leader once its connections have failed for transferDelay, with no pause of failureGap.
	// transferDelay exceeds an election, and failureGap the timeout of a dial.
	transferDelay = 1500 * time.Millisecond
	failureGap    = 3 * time.Second
)

// leaderRoute is what the probes have shown about the link to the current leader.
type leaderRoute struct {
	// probeTime is that of the first probe since the leader last answered one, or zero.
	probeTime time.Time
	// relay is a follower of the leader, or "" while calls go directly.
	relay string
	// relayTime is when the leader last answered a probe through relay.
	relayTime time.Time
}

// forwardingFailures is a series of calls that this process could not forward to leader.
type forwardingFailures struct {
	leader              string
	startTime, lastTime time.Time
}

// ServeRelay forwards the calls of other processes to the leader, through client. This
// process then uses no relay itself: a store node that cannot reach the leader must count as down.
func (l *Locator) ServeRelay(nodeName string, server *rpc.Server, client *rpc.Client) {
	l.mu.Lock()
	l.servesRelay = true
	l.mu.Unlock()
	server.Handle(wire.MethodRelay, func(payload []byte, reply rpc.Reply) {
		request, err := wire.DecodeRelayRequest(payload)
		if err == nil && request.Destination != l.GetLeader() {
			err = fmt.Errorf("the relay does not know %s as the leader", request.Destination)
		}
		if err != nil {
			reply.Fail(err)
			return
		}
		client.StartPacked(request.Destination, request.Method, request.Payload, func(response []byte, err error) {
			l.recordForwarding(nodeName, request.Destination, err != nil && client.GetConnectionError(request.Destination) != nil)
			reply.Finish(response, err)
		})
	})
}

// recordForwarding asks a leader that neither a client nor this relay can connect to for a transfer.
// The request takes l.client's connection, which is open if the fault has spared Raft.
func (l *Locator) recordForwarding(nodeName, leader string, hasConnectionFailed bool) {
	l.mu.Lock()
	now, failures := time.Now(), &l.forwardingFailures
	if !hasConnectionFailed || failures.leader != leader || now.Sub(failures.lastTime) >= failureGap {
		*failures = forwardingFailures{leader: leader, startTime: now}
	}
	if hasConnectionFailed {
		failures.lastTime = now
	}
	needsTransfer := leader == l.leader && now.Sub(failures.startTime) >= transferDelay
	if needsTransfer {
		failures.startTime = now
	}
	l.mu.Unlock()
	if needsTransfer {
		request, _ := json.Marshal(wire.TransferRequest{NodeName: nodeName})                         // cannot fail
		l.client.Start(leader, rpc.Method(wire.TransferLeadership), request, func([]byte, error) {}) // later failures repeat it
	}
}

// updateRoute records that voter has answered a probe, and named leader.
// If a relay is needed, it probes the leader through voter, which may hear from the leader without reaching it.
func (l *Locator) updateRoute(voter, leader string) {
	l.mu.Lock()
	if voter == l.leader {
		l.route = leaderRoute{}
	}
	needsRelay := l.needsRelayLocked(leader)
	l.mu.Unlock()
	if !needsRelay {
		return
	}
	request := wire.RelayRequest{Destination: leader, Method: wire.MethodGetTerm}
	l.client.Start(voter, wire.MethodRelay, request.Encode(), func(_ []byte, err error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if err == nil && l.needsRelayLocked(leader) && (voter == l.route.relay || time.Since(l.route.relayTime) >= relayTimeout) {
			l.route.relay, l.route.relayTime = voter, time.Now()
		}
	})
}

func (l *Locator) needsRelayLocked(leader string) bool {
	return leader == l.leader && !l.servesRelay && !l.route.probeTime.IsZero() && time.Since(l.route.probeTime) >= relayDelay
}

func (l *Locator) getRelay() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.route.relay
}

// RouteCall returns the address, method and payload with which a call reaches leader.
func (l *Locator) RouteCall(leader string, method rpc.Method, payload []byte) (string, rpc.Method, []byte) {
	relay := l.getRelay()
	if relay == "" {
		return leader, method, payload
	}
	l.ProbeLeader() // detects the return of the direct link, and replaces a relay that has failed
	request := wire.RelayRequest{Destination: leader, Method: method, Payload: rpc.PackPayload(nil, payload)}
	return relay, wire.MethodRelay, request.Encode()
}

// Call implements rpc.Caller for calls to leader.
func (l *Locator) Call(ctx context.Context, leader string, method rpc.Method, payload []byte) ([]byte, error) {
	address, method, payload := l.RouteCall(leader, method, payload)
	return l.client.Call(ctx, address, method, payload)
}
