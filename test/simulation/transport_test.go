package simulation

import (
	"context"
	"errors"
	"time"

	"github.com/beacon-ledger/lamina/test/history"
)

var errClientTimeout = errors.New("the client timed out, and its request is still on the way")

// requestHold delays one write by each of delays, or until released is closed.
type requestHold struct {
	delays   chan time.Duration
	released chan struct{}
}

// Send implements history.Transport. A request that waits in a paused node or a
// proxy outlives the client's timeout, and is executed when it arrives.
func (s *system) Send(_ context.Context, nodeIndex int, request history.Request) (history.Response, error) {
	node, sendTime := s.apiNodes[nodeIndex], time.Now()
	delay, released := s.takeRequestDelay(request)
	if delay == 0 && node.resumed.Load() == nil {
		return node.sendRequest(request, sendTime)
	}
	var response history.Response
	var err error
	answered := make(chan struct{})
	s.lateRequests.Go(func() {
		defer close(answered)
		select {
		case <-time.After(delay):
		case <-released:
		case <-s.t.Context().Done():
		}
		if resumed := node.resumed.Load(); resumed != nil {
			select {
			case <-*resumed:
			case <-s.t.Context().Done():
			}
		}
		response, err = node.sendRequest(request, sendTime)
	})
	select {
	case <-answered:
		return response, err
	case <-time.After(requestTimeout):
		return history.Response{}, errClientTimeout
	}
}

func (s *system) takeRequestDelay(request history.Request) (delay time.Duration, released <-chan struct{}) {
	hold := s.requestHold.Load()
	if hold == nil || !request.IsWrite {
		return 0, nil
	}
	select {
	case delay = <-hold.delays:
	default:
	}
	return delay, hold.released
}
