package locator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	replyTimeout = 500 * time.Millisecond
	// hintSourceCount bounds the members, beside the seeds, that are asked for voters.
	hintSourceCount = 3
	// Polling prolongs an outage by at most 1 / backoffDivisor of its duration, and maxPollInterval.
	backoffDivisor  = 40
	maxPollInterval = 500 * time.Millisecond
)

// watchTopology follows one sequencer until it fails, then tries the others. It polls
// less often as an outage lasts, so that the nodes do not burden the voters' cold start.
func (l *Locator) watchTopology(ctx context.Context) {
	lastContactTime := time.Now()
	for ctx.Err() == nil {
		hasContact := l.followEach(ctx, l.GetVoters())
		if l.followEach(ctx, l.discoverSequencers(ctx)) || hasContact {
			lastContactTime = time.Now()
		}
		wait.Sleep(ctx, min(max(RetryInterval, time.Since(lastContactTime)/backoffDivisor), maxPollInterval))
	}
}

// followEach reports whether any of addresses answered.
func (l *Locator) followEach(ctx context.Context, addresses []string) (hasContact bool) {
	for _, index := range rand.Perm(len(addresses)) {
		err := l.fetchTopology(ctx, addresses[index])
		for err == nil {
			hasContact = true
			err = l.fetchTopology(ctx, addresses[index])
		}
		l.recordError(err)
	}
	if hasContact {
		l.takeHints() // they are older than that contact
	}
	return hasContact
}

func (l *Locator) recordError(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastError = err
}

// discoverSequencers asks the seeds and a few members for possible voters.
func (l *Locator) discoverSequencers(ctx context.Context) []string {
	sources := slices.Clone(l.seeds)
	nodes := l.GetTopology().Nodes
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), hintSourceCount)] {
		sources = append(sources, nodes[index].Address)
	}
	roundContext, endRound := context.WithCancel(ctx)
	defer endRound()
	hasHint := make(chan bool, len(sources))
	for _, address := range sources {
		l.workers.Go(func() { hasHint <- l.fetchHint(ctx, roundContext, address) })
	}
	for pendingCount := len(sources); pendingCount > 0 && roundContext.Err() == nil; pendingCount-- {
		select {
		case isUseful := <-hasHint:
			if isUseful { // An unreachable seed must not delay the first contact.
				defer time.AfterFunc(RetryInterval, endRound).Stop()
			}
		case <-roundContext.Done():
		}
	}
	candidates := l.takeHints()
	slices.Sort(candidates)
	return slices.Compact(candidates)
}

func (l *Locator) takeHints() (hints []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	hints, l.hints = l.hints, nil
	return hints
}

// fetchHint adds the sequencers that the node at address names to l.hints, and reports whether there are
// any. It outlasts its round, so that an answer from another region counts in the next one.
func (l *Locator) fetchHint(ctx, roundContext context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	description, err := wire.DescribeNode.Call(ctx, l.client, address, struct{}{})
	if len(description.Sequencers) > 0 && description.Node.Address != address && !description.HasJoined && !l.isAtAdvertisedAddress(ctx, &description.Node) {
		// A copy of a machine advertises the address of its original, and names the original's voters.
		err = fmt.Errorf("the node at %s advertises %s, where it does not answer, and no leader has accepted it; to run a copy of a cluster, see `lamina relocate --help`", address, description.Node.Address)
		description.Sequencers = nil
	}
	if err != nil && ctx.Err() == nil && roundContext.Err() == nil {
		l.recordError(err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hints = append(l.hints, description.Sequencers...)
	return len(description.Sequencers) > 0
}

// isAtAdvertisedAddress tells a node that was dialed under another of its names from a copy.
func (l *Locator) isAtAdvertisedAddress(ctx context.Context, node *wire.Node) bool {
	description, err := wire.DescribeNode.Call(ctx, l.client, node.Address, struct{}{})
	return err == nil && description.Node.ProcessID == node.ProcessID
}

// ReportStaleTopology makes the Locator ask the leader for a newer topology, and does not wait.
// The sequencer that it follows may have failed, which only a timeout shows.
func (l *Locator) ReportStaleTopology() {
	select {
	case l.staleReports <- struct{}{}:
	default:
	}
}

// serveStaleReports has at most one call to the leader in progress.
func (l *Locator) serveStaleReports(ctx context.Context) {
	for {
		select {
		case <-l.staleReports:
			leader := l.GetLeader()
			// watchTopology reports and retries other failures.
			if l.fetchTopology(ctx, leader) != nil && l.GetLeader() != leader {
				l.ReportStaleTopology()
			}
			wait.Sleep(ctx, RetryInterval)
		case <-ctx.Done():
			return
		}
	}
}

// fetchTopology waits for a newer topology from the sequencer at address. A change of the leader interrupts it.
func (l *Locator) fetchTopology(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, wire.WatchTimeout+replyTimeout)
	defer cancel()
	l.mu.Lock()
	topology := l.GetTopology()
	request := wire.WatchRequest{Epoch: topology.Epoch, Term: l.term}
	defer context.AfterFunc(l.leaderContext, cancel)()
	l.mu.Unlock()
	response, err := wire.WatchTopology.Call(ctx, l.client, address, request)
	if err == nil {
		err = l.CheckGroup(address, response.GroupID)
	}
	if err != nil {
		return err
	}
	if response.Topology != nil && response.Topology.Epoch > topology.Epoch {
		topology = response.Topology
	}
	for _, changes := range response.Changes {
		topology = topology.Apply(changes)
	}
	l.setTopology(topology)
	l.ObserveLeader(response.Term, response.Leader, response.Voters)
	return nil
}
