package client

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file keeps the calls of a client in its region, as far as the protocol allows.

const (
	// minRemoteHedgeDelay is how long the replica in the client's region may take before one in another is asked.
	minRemoteHedgeDelay = 50 * time.Millisecond
	// maxRegionalVersionRounds covers a wide-area round trip with the shortest reply timeout.
	maxRegionalVersionRounds = 128
	// maxLocalVersionLag is about the age that a version from the leader can reach while it is reused.
	maxLocalVersionLag = maxRecentAge + wire.IdleTickInterval
	// localVersionTimeout bounds the wait for a voter in the client's region, and the rate of such requests.
	localVersionTimeout = 10 * time.Millisecond
)

// isRegional reports whether the client is in one of several regions.
func (c *Client) isRegional(topology *wire.Topology) bool {
	return topology.SpansRegions && c.location.Region != ""
}

// getMinReadHedgeDelay returns 0 if a hedge finds a second replica in the client's region.
func (c *Client) getMinReadHedgeDelay(topology *wire.Topology) time.Duration {
	if topology.GetRegionReplicaCount(c.location.Region) > 1 {
		return 0
	}
	return minRemoteHedgeDelay
}

// getPeerGroup returns the peerhealth group of node, which may be nil: its region if that is remote, or else "".
func (c *Client) getPeerGroup(node *wire.Node) string {
	if node != nil && c.location.IsRemote(node) {
		return node.Region
	}
	return ""
}

// GetLeaderRegion returns the region of the sequencer's leader, or "" unless the cluster spans regions.
func (c *Client) GetLeaderRegion() string {
	if topology := c.locator.GetTopology(); topology.SpansRegions {
		if leader := topology.FindNodeByAddress(c.locator.GetLeader()); leader != nil {
			return leader.Region
		}
	}
	return ""
}

// getVoterGroup returns the peerhealth group of the voter at address.
func (c *Client) getVoterGroup(address string) string {
	if topology := c.locator.GetTopology(); c.isRegional(topology) {
		return c.getPeerGroup(topology.FindNodeByAddress(address))
	}
	return ""
}

// appendRankedVoters appends the voters to output, the nearest first. Clients differ in the order of equally near ones.
func (c *Client) appendRankedVoters(output []string) []string {
	voters := c.locator.GetVoters()
	for i := range uint64(len(voters)) {
		output = append(output, voters[(c.id/2+i)%uint64(len(voters))])
	}
	if c.isRegional(c.locator.GetTopology()) {
		getLatency := func(address string) time.Duration {
			return c.versions.peers.GetRemoteLatency(c.getVoterGroup(address))
		}
		slices.SortStableFunc(output, func(a, b string) int { return cmp.Compare(getLatency(a), getLatency(b)) })
	}
	return output
}

// localVersions holds what a voter in the client's region has applied. That is committed, but may
// precede an acknowledged commit, so it serves only reads that a commit or a version round validates.
type localVersions struct {
	state atomic.Pointer[wire.LeaderState]
	// requestTime is that of the last request, in Unix nanoseconds.
	requestTime atomic.Int64
}

// getLocalState returns the last answer of a local voter, or nil if it is older than a reused one of the leader.
// Versions count time, so the leader's last answer shows a voter that is catching up or cut off.
func (q *versionQueue) getLocalState() *wire.LeaderState {
	local, newest := q.local.state.Load(), q.newest.Load()
	if local == nil || newest == nil || newest.isDelayed {
		return nil
	}
	if local.Version < newest.Version+wire.VersionsIn(max(0, time.Since(newest.receiveTime)-maxLocalVersionLag)) {
		return nil
	}
	return local
}

// fetchLocalState spares an idle client the round trip to a leader in another region. It may return nil.
func (c *Client) fetchLocalState(ctx context.Context) *wire.LeaderState {
	q, now := &c.versions, time.Now()
	if state := q.getLocalState(); state != nil || !c.isRegional(c.locator.GetTopology()) {
		return state
	}
	lastTime := q.local.requestTime.Load()
	if now.Sub(time.Unix(0, lastTime)).Abs() < localVersionTimeout ||
		!q.local.requestTime.CompareAndSwap(lastTime, now.UnixNano()) {
		return nil
	}
	voters := c.appendRankedVoters(nil)
	index := slices.IndexFunc(voters, func(address string) bool {
		return c.getVoterGroup(address) == "" && !q.peers.IsSuspect(address, now)
	})
	if index < 0 {
		return nil
	}
	var replies eventloop.Mailbox[sequencerReply]
	c.callVoter(voters[index], wire.MethodGetAppliedVersion, &replies)
	if reply, err := replies.Receive(ctx, now.Add(localVersionTimeout)); err == nil && reply.err == nil {
		response, err := wire.DecodeReadVersionResponse(reply.payload)
		if err == nil && response.GroupID == c.locator.GetGroupID() {
			q.local.state.Store(&response.State)
		}
	}
	return q.getLocalState()
}

// addRegionalHolders extends expected to all but one of the copies in the client's region, and one in each other
// region. The nearest region then completes the batch, and each gets it once. A region with no healthy
// node is skipped only while the others suffice and answer in time: it may just have returned.
func (r *replication) addRegionalHolders(topology *wire.Topology, expected []*wire.Node) []*wire.Node {
	isNeeded := func(node *wire.Node) bool {
		missingCount := 1
		if node.Region == r.client.location.Region {
			missingCount = topology.ReplicationFactor - 1
		}
		for _, other := range expected {
			if other.Region == node.Region {
				missingCount--
			}
		}
		return missingCount > 0
	}
	needsEveryRegion := slices.ContainsFunc(r.selectNodes(appendOverdue), r.client.location.IsRemote)
	for len(r.attempts) < maxAppendAttempts {
		attempt := r.chooseLogNode(topology, expected, isNeeded)
		if attempt.isSuspect && !topology.IsSafePlacement(expected, topology.GetMinBatchCopies()) {
			needsEveryRegion = true
		}
		if attempt.node == nil || (attempt.isSuspect && !needsEveryRegion) {
			break
		}
		expected, r.attempts = append(expected, attempt.node), append(r.attempts, attempt)
	}
	return expected
}
