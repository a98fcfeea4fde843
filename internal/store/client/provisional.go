package client

import (
	"cmp"
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file spares a client outside the leader's region the leader's wait for a majority. The leader sends
// verdicts and read versions provisionally, and a voter in the client's region confirms their commit.
//
// Invariant: nothing provisional reaches a caller, or versionQueue.newest, before its confirmation.

// localConfirmationTimeout also covers a voter that learns of the commit only from the leader.
const localConfirmationTimeout time.Duration = wire.MaxRegionRoundTrip + 20*time.Millisecond

// findLocalVoter returns the address of a healthy voter in the client's region, or "".
func (c *Client) findLocalVoter(now time.Time) string {
	voters := c.locator.GetVoters()
	for i := range uint64(len(voters)) {
		address := voters[(c.id/2+i)%uint64(len(voters))]
		if c.getVoterGroup(address) == "" && !c.versions.peers.IsSuspect(address, now) {
			return address
		}
	}
	return ""
}

// findConfirmingVoter is findLocalVoter if the leader is in another region, and otherwise returns "".
func (c *Client) findConfirmingVoter() string {
	if !c.isRegional(c.locator.GetTopology()) || c.getVoterGroup(c.locator.GetLeader()) == "" {
		return ""
	}
	return c.findLocalVoter(time.Now())
}

// confirmCommit returns a state at or after version once the record that leader proposed in term has committed.
func (c *Client) confirmCommit(ctx context.Context, leader string, term uint64, version kv.Version) (wire.LeaderState, error) {
	request := wire.CommitPosition{GroupID: c.locator.GetGroupID(), Term: term, Version: version}.Encode()
	if voter := c.findConfirmingVoter(); voter != "" {
		state, err := c.fetchCommittedState(ctx, voter, wire.MethodWaitForCommit, request, localConfirmationTimeout)
		if err == nil || ctx.Err() != nil {
			return state, err
		}
		c.versions.peers.RecordFailure(voter)
	}
	address, method, request := c.locator.RouteCall(leader, wire.MethodWaitForCommit, request)
	return c.fetchCommittedState(ctx, address, method, request, regionalVerdictTimeout)
}

func (c *Client) fetchCommittedState(
	ctx context.Context, address string, method rpc.Method, request []byte, timeout time.Duration,
) (wire.LeaderState, error) {
	var replies eventloop.Mailbox[sequencerReply]
	c.router.Start(address, method, request, func(payload []byte, err error) {
		replies.Send(sequencerReply{payload: payload, err: err})
	})
	reply, err := replies.Receive(ctx, time.Now().Add(timeout))
	if err := cmp.Or(err, reply.err); err != nil {
		return wire.LeaderState{}, err
	}
	return wire.DecodeLeaderState(reply.payload)
}
