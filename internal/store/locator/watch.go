package locator

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/wait"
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
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	hints := make(chan []string, len(sources))
	for _, address := range sources {
		l.workers.Go(func() {
			description, err := wire.DescribeNode.Call(ctx, l.client, address, struct{}{})
			if err != nil && ctx.Err() == nil {
				l.recordError(err)
			}
			hints <- description.Sequencers
		})
	}
	var candidates []string
	for range sources {
		hint := <-hints
		if len(candidates) == 0 && len(hint) > 0 {
			// An unreachable seed must not delay the first contact.
			defer time.AfterFunc(RetryInterval, cancel).Stop()
		}
		candidates = append(candidates, hint...)
	}
	slices.Sort(candidates)
	return slices.Compact(candidates)
}

func (l *Locator) fetchTopology(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, wire.WatchTimeout+replyTimeout)
	defer cancel()
	l.mu.Lock()
	topology := l.GetTopology()
	request := wire.WatchRequest{Epoch: topology.Epoch, Term: l.term}
	l.cancelWatch = cancel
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
