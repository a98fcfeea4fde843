package storage

import (
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/peerhealth"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// maxPendingSteps bounds how far ahead of the applier slices are collected.
	maxPendingSteps = 512
	// pushTimeout is how long after its order record a push may arrive before the slice is pulled.
	pushTimeout = 3 * time.Millisecond
	// A pull is hedged after minPullTimeout plus pullTimeoutPerSlice for each
	// slice, doubled for each round in which every holder was tried.
	minPullTimeout      = 20 * time.Millisecond
	pullTimeoutPerSlice = 400 * time.Microsecond
	maxTimeoutDoublings = 6
	pullRetryInterval   = 25 * time.Millisecond
	maxSlicesPerPull    = 512
	// From maxCollectedBytes of unapplied slices, only those of the next step are pulled.
	maxCollectedBytes = 32 << 20
)

// step is an order record with this node's slices of its batches.
type step struct {
	record *wire.OrderRecord
	// before applies to the batches, and after follows the record's changes.
	before, after *assignment
	slices        []pendingSlice
}

type pendingSlice struct {
	batch       *wire.OrderedBatch
	mutations   wire.Mutations
	isCollected bool
	isRequested bool
	pullTime    time.Time     // the earliest time of the next pull
	tried       []wire.NodeID // holders that have failed in this round
	roundCount  int
	// absentCount is how many of tried have answered that they lack the batch.
	absentCount int
	// isLost means that every holder gave that answer in the last round.
	isLost bool
}

// pull is one MethodPullSlices call.
type pull struct {
	holder     *wire.Node
	assignment *assignment
	slices     []*pendingSlice
	deadline   time.Time // zero until the call starts
	response   []wire.Slice
	isAbsent   bool // the holder has none of the batches
}

// pipeline turns order records into complete steps. It belongs to the applier's
// goroutine, except for finishedPulls.
type pipeline struct {
	role           *Storage
	assignment     *assignment // after the last of steps
	steps          []*step
	collectedBytes int
	activePulls    map[wire.NodeID]*pull
	holders        peerhealth.Tracker
	pullFinished   chan struct{}

	mu            sync.Mutex
	finishedPulls []*pull
}

func newPipeline(s *Storage, current *assignment) *pipeline {
	return &pipeline{
		role: s, assignment: current, pullFinished: make(chan struct{}, 1),
		activePulls: map[wire.NodeID]*pull{},
	}
}

func (p *pipeline) addRecords(records []wire.OrderRecord) {
	pullTime := time.Now().Add(pushTimeout)
	for i := range records {
		record, before := &records[i], p.assignment
		p.assignment = before.applyChanges(record.Changes, p.role.config.ID)
		next := &step{record, before, p.assignment, make([]pendingSlice, 0, len(record.Batches))}
		for j := range record.Batches {
			batch := &record.Batches[j]
			hasCommits := slices.ContainsFunc(batch.Committed, func(bits byte) bool { return bits != 0 })
			if hasCommits && len(batch.Holders) > 0 && len(before.received.keys) > 0 && batch.Routing.MayTouch(before.received.node) {
				next.slices = append(next.slices, pendingSlice{batch: batch, pullTime: pullTime})
			}
		}
		p.steps = append(p.steps, next)
	}
}

// takeStep removes and returns the next step, or returns nil if it is not complete.
func (p *pipeline) takeStep() *step {
	if len(p.steps) == 0 || !p.collectPushes(p.steps[0]) {
		return nil
	}
	next := p.steps[0]
	p.steps[0], p.steps = nil, p.steps[1:]
	for i := range next.slices {
		p.collectedBytes -= len(next.slices[i].mutations)
	}
	return next
}

// collectPushes moves the pushed slices of s out of the buffer.
func (p *pipeline) collectPushes(s *step) (isComplete bool) {
	isComplete = true
	for i := range s.slices {
		pending := &s.slices[i]
		if pending.isCollected {
			continue
		}
		slice, isFound := p.role.pushed.takeSlice(pending.batch.ID, isComplete && s == p.steps[0])
		// A slice that was cut for another epoch may lack some of this node's keys.
		if isFound && s.before.received.node.GrownEpoch <= slice.Epoch && slice.Epoch <= s.before.topology.Epoch {
			p.collectSlice(pending, slice.Mutations)
		} else {
			isComplete = false
		}
	}
	return isComplete
}

func (p *pipeline) collectSlice(pending *pendingSlice, mutations wire.Mutations) {
	if !pending.isCollected {
		pending.mutations, pending.isCollected = mutations, true
		p.collectedBytes += len(mutations)
	}
}

// collectPulls processes the pulls that have finished or timed out.
func (p *pipeline) collectPulls() {
	p.mu.Lock()
	finished := p.finishedPulls
	p.finishedPulls = nil
	p.mu.Unlock()
	for _, call := range finished {
		isActive := p.activePulls[call.holder.ID] == call
		remaining := call.response // a subsequence of call.slices
		for _, pending := range call.slices {
			if len(remaining) > 0 && remaining[0].ID == pending.batch.ID {
				p.collectSlice(pending, remaining[0].Mutations)
				remaining = remaining[1:]
			} else if call.isAbsent && isActive {
				pending.absentCount++
			}
		}
		p.role.metrics.pulledSlices.Add(float64(len(call.response)))
		if isActive {
			p.endPull(call, len(call.response) > 0)
		}
	}
	for _, call := range p.activePulls {
		if !time.Now().Before(call.deadline) {
			p.endPull(call, false) // a late response still counts
		}
	}
}

// endPull lets the slices that call has not delivered be requested again.
func (p *pipeline) endPull(call *pull, hasSucceeded bool) {
	delete(p.activePulls, call.holder.ID)
	if hasSucceeded {
		p.holders.ForgetFailure(call.holder.Address)
	} else {
		p.holders.RecordFailure(call.holder.Address)
	}
	for _, pending := range call.slices {
		if pending.isRequested = false; !hasSucceeded {
			pending.tried = append(pending.tried, call.holder.ID)
		}
	}
}

// isBatchLost reports whether the next step needs a batch that no holder has.
func (p *pipeline) isBatchLost() bool {
	return len(p.steps) > 0 && slices.ContainsFunc(p.steps[0].slices, func(pending pendingSlice) bool { return pending.isLost && !pending.isCollected })
}

// startPulls requests overdue slices, with one call per holder at a time. It
// returns the delay until the pipeline next has work, at most maxDelay.
func (p *pipeline) startPulls(maxDelay time.Duration) time.Duration {
	now, delay := time.Now(), maxDelay
	for index, s := range p.steps {
		if index > 0 && p.collectedBytes >= maxCollectedBytes {
			break
		}
		if p.collectPushes(s) && index == 0 {
			delay = 0
		}
		for i := range s.slices {
			pending := &s.slices[i]
			if pending.isCollected || pending.isRequested {
				continue
			}
			if !pending.pullTime.After(now) {
				p.addToPull(pending, s.before)
			}
			if pending.pullTime.After(now) {
				delay = min(delay, pending.pullTime.Sub(now))
			}
		}
	}
	for _, call := range p.activePulls {
		if call.deadline.IsZero() {
			p.sendPull(call)
		}
		delay = min(delay, call.deadline.Sub(now))
	}
	return delay
}

func (p *pipeline) addToPull(pending *pendingSlice, at *assignment) {
	holder := p.chooseHolder(pending)
	if holder == nil {
		pending.isLost = pending.absentCount == len(pending.tried)
		if pending.isLost && uint64(pending.batch.Version) <= p.role.acceptedLossVersion.Load() {
			p.role.config.Logger.Error("skipping a lost batch, as the forced recovery allows", "version", pending.batch.Version)
			p.collectSlice(pending, nil)
		}
		pending.tried, pending.absentCount, pending.pullTime = nil, 0, time.Now().Add(pullRetryInterval)
		pending.roundCount++
		return
	}
	call := p.activePulls[holder.ID]
	if call == nil {
		call = &pull{holder: holder, assignment: at}
		p.activePulls[holder.ID] = call
	}
	if call.deadline.IsZero() && call.assignment == at && len(call.slices) < maxSlicesPerPull {
		call.slices, pending.isRequested = append(call.slices, pending), true
	}
}

// chooseHolder returns the best holder that has not failed in this round, or nil.
func (p *pipeline) chooseHolder(pending *pendingSlice) *wire.Node {
	return p.role.choosePeer(p.role.getNewestTopology(p.assignment.topology), pending.batch.Holders, pending.tried, &p.holders)
}

func (p *pipeline) sendPull(call *pull) {
	request := wire.PullRequest{Spans: call.assignment.received.keys}
	for _, pending := range call.slices {
		request.IDs = append(request.IDs, pending.batch.ID)
	}
	timeout := minPullTimeout + time.Duration(len(call.slices))*pullTimeoutPerSlice
	call.deadline = time.Now().Add(timeout << min(call.slices[0].roundCount, maxTimeoutDoublings))
	p.role.config.Client.Start(call.holder.Address, wire.MethodPullSlices, request.Encode(), func(payload []byte, err error) {
		if err == nil {
			call.isAbsent = len(payload) == 0
			call.response, _ = wire.DecodeSlices(payload) // a malformed response delivers nothing
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.finishedPulls = append(p.finishedPulls, call)
		trySend(p.pullFinished, struct{}{})
	})
}
