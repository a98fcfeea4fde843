package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/ranking"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// transferTimePerByte extends the hedge delay of a large batch (50 MB/s).
const transferTimePerByte = 20 * time.Nanosecond

// maxAppendAttempts bounds the appends of one batch that are in progress at once.
const maxAppendAttempts = 16

type appendState uint8

const (
	appendPending appendState = iota
	appendOverdue
	appendDurable
	appendFailed
)

type appendAttempt struct {
	node  *wire.Node
	state appendState
}

type appendResult struct {
	node    wire.NodeID
	payload []byte
	err     error
}

// replication is the progress of one batch towards durability.
type replication struct {
	client   *Client
	encoded  []byte
	attempts []appendAttempt
	results  chan appendResult
	routing  wire.Routing // its Epoch is 0 until a holder that pushes has answered
}

// replicateBatch appends a batch to as many log nodes as the replication factor,
// in at least two zones if the cluster has them. Any nodes will do, so it adds
// another instead of waiting for a slow one.
func (c *Client) replicateBatch(ctx context.Context, encoded []byte) ([]wire.NodeID, wire.Routing, error) {
	defer c.startStepTimer("append").ObserveDuration()
	topology, err := c.getTopology(ctx)
	if err != nil {
		return nil, wire.Routing{}, err
	}
	r := replication{client: c, encoded: encoded, results: make(chan appendResult, maxAppendAttempts)}
	maxDelay := maxHedgeDelay
	if topology.GetMinBatchCopies() < topology.ReplicationFactor {
		maxDelay = fixedHedgeDelay // a slow node cannot be avoided, so it raises the mean latency
	}
	hedgeDelay := min(c.commits.peers.getHedgeDelay(), maxDelay) + time.Duration(len(encoded))*transferTimePerByte
	hedge := time.NewTimer(hedgeDelay)
	defer hedge.Stop()
	for isFirstRound := true; ; isFirstRound = false {
		r.startAppends(topology, isFirstRound)
		select {
		case result := <-r.results:
			r.recordResult(result)
		case <-hedge.C:
			r.expireAttempts()
			topology = c.locator.GetTopology()
			hedgeDelay = max(hedgeDelay, min(2*hedgeDelay, fixedHedgeDelay))
			hedge.Reset(hedgeDelay)
		case <-ctx.Done():
			return nil, wire.Routing{}, wrapUnavailable(ctx.Err())
		}
		if holders := r.getFinalHolders(topology); holders != nil {
			return holders, r.routing, nil
		}
	}
}

// isSafePlacement reports whether holders are at least copyCount nodes, and
// survive the loss of any one zone if the cluster has log nodes in two.
func isSafePlacement(topology *wire.Topology, holders []*wire.Node, copyCount int) bool {
	if len(holders) < copyCount {
		return false
	}
	zone := holders[0].Zone
	return copyCount == 1 ||
		slices.ContainsFunc(holders, func(holder *wire.Node) bool { return holder.Zone != zone }) ||
		!slices.ContainsFunc(topology.Nodes, func(node wire.Node) bool { return node.AcceptsBatches() && node.Zone != zone })
}

// getFinalHolders returns nil until the batch may be submitted. If no holder
// has pushed, the zero Routing makes every storage node pull.
func (r *replication) getFinalHolders(topology *wire.Topology) []wire.NodeID {
	holders, copyCount := r.selectNodes(appendDurable), topology.ReplicationFactor
	if len(holders) < copyCount && len(r.selectNodes(appendPending)) == 0 {
		copyCount = topology.GetMinBatchCopies()
	}
	if !isSafePlacement(topology, holders, copyCount) {
		return nil
	}
	ids := make([]wire.NodeID, len(holders))
	for i, holder := range holders {
		ids[i] = holder.ID
	}
	return ids
}

func (r *replication) selectNodes(states ...appendState) []*wire.Node {
	nodes := make([]*wire.Node, 0, 4)
	for _, attempt := range r.attempts {
		if slices.Contains(states, attempt.state) {
			nodes = append(nodes, attempt.node)
		}
	}
	return nodes
}

func (r *replication) findAttempt(id wire.NodeID) int {
	return slices.IndexFunc(r.attempts, func(attempt appendAttempt) bool { return attempt.node.ID == id })
}

// startAppends adds log nodes until those expected to answer are a safe placement.
func (r *replication) startAppends(topology *wire.Topology, isFirstRound bool) {
	expected := r.selectNodes(appendPending, appendDurable)
	for !isSafePlacement(topology, expected, topology.ReplicationFactor) && len(r.attempts) < maxAppendAttempts {
		node := r.chooseLogNode(topology, expected)
		if node == nil {
			return
		}
		// Every replacement pushes until one has, so any safe placement includes a pusher.
		method := wire.MethodAppend
		if r.routing.Epoch == 0 && (!isFirstRound || len(expected) == 0) {
			method = wire.MethodAppendAndPush
		}
		expected, r.attempts = append(expected, node), append(r.attempts, appendAttempt{node: node})
		var timer callTimer
		if len(r.encoded) <= maxBatchBytes {
			timer = r.client.commits.peers.startTimer(node.Address)
		}
		results := r.results
		r.client.transport.Start(node.Address, method, r.encoded, func(payload []byte, err error) {
			timer.stop(err)
			results <- appendResult{node.ID, payload, err}
		})
	}
}

// chooseLogNode returns a random one of the best unused log nodes, or nil.
func (r *replication) chooseLogNode(topology *wire.Topology, expected []*wire.Node) *wire.Node {
	var best *wire.Node
	var bestPenalty, tieCount int
	now := time.Now()
	for i := range topology.Nodes {
		node := &topology.Nodes[i]
		if !node.AcceptsBatches() || r.findAttempt(node.ID) >= 0 {
			continue
		}
		sharesZone := slices.ContainsFunc(expected, func(other *wire.Node) bool { return other.Zone == node.Zone })
		if sharesZone && len(expected) >= topology.ReplicationFactor {
			continue // only a second zone is missing
		}
		penalty := ranking.CombineFlags(node.IsDown, r.client.commits.peers.isSuspect(node.Address, now), sharesZone)
		if best == nil || penalty < bestPenalty {
			bestPenalty, tieCount = penalty, 0
		}
		if penalty == bestPenalty {
			if tieCount++; rand.IntN(tieCount) == 0 {
				best = node
			}
		}
	}
	return best
}

func (r *replication) recordResult(result appendResult) {
	attempt := &r.attempts[r.findAttempt(result.node)]
	response, err := wire.DecodeAppendResponse(result.payload)
	if result.err != nil || err != nil || response.Holder != result.node {
		attempt.state = appendFailed
		r.client.commits.peers.recordFailure(attempt.node.Address)
		return
	}
	attempt.state = appendDurable
	if response.Routing.Epoch > r.routing.Epoch {
		r.routing = response.Routing
	}
}

// expireAttempts stops counting on pending appends, and allows failed nodes again.
func (r *replication) expireAttempts() {
	r.attempts = slices.DeleteFunc(r.attempts, func(attempt appendAttempt) bool { return attempt.state == appendFailed })
	for i := range r.attempts {
		if r.attempts[i].state == appendPending {
			r.attempts[i].state = appendOverdue
		}
	}
}
