package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/locator"
)

var errUnknownOutcome = errors.New("the outcome is unknown: the request may have taken effect, or may still; check `lamina status` before you repeat the command")

// changeRequest is an operator's request to change the topology.
type changeRequest[Request, Response any] struct {
	method  rpc.JSONMethod[Request, Response]
	request Request
	// isDryRun means that request asks for no change.
	isDryRun bool
	// checkResponse, unless nil, returns an error if the leader has found nothing to change.
	checkResponse func(Response) error
}

// sendToLeader retries the request for up to timeout. Its error wraps errUnknownOutcome unless
// no attempt can have taken effect: a retry may be refused because an earlier attempt succeeded.
func (c changeRequest[Request, Response]) sendToLeader(ctx context.Context, cluster *locator.Locator, timeout time.Duration) (response Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	mayHaveEffect := false
	err = cluster.RetryOnLeader(ctx, func(ctx context.Context, leader string) (err error) {
		response, err = c.method.Call(ctx, cluster, leader, c.request)
		if err != nil && !c.isDryRun && rpc.GetStatus(err) == rpc.StatusUnavailable {
			mayHaveEffect = true
		}
		return err
	})
	if err == nil && c.checkResponse != nil {
		err = c.checkResponse(response)
	} else if _, isAnswer := errors.AsType[rpc.RemoteError](err); err != nil && !isAnswer {
		err = describeUnavailability(err)
	}
	switch {
	case err == nil:
		return response, nil
	case mayHaveEffect:
		return response, fmt.Errorf("%w. One of the attempts reported: %w", errUnknownOutcome, err)
	default:
		return response, fmt.Errorf("nothing was changed: %w", err)
	}
}
