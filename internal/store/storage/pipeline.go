package storage

import (
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/logreader"
	"github.com/beacon-ledger/lamina/internal/store/peerhealth"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// maxPendingSteps bounds how far ahead of the applier slices are collected.
	maxPendingSteps = 512
	// pushTimeout is how long after its order record a push may arrive before the slice is pulled.
	pushTimeout = 3 * time.Millisecond
	// minPullTimeout is logreader.Config.MinTimeout.
	minPullTimeout = 20 * time.Millisecond
	// No slice is pulled for a step that has maxCollectedBytes of unapplied slices before it.
	// One that has not arrived counts with the mean size of about the last averagedSliceCount.
	maxCollectedBytes  = 32 << 20
	averagedSliceCount = 32
	// A turn looks no further after maxBlockedSlices that wait for a busy holder. Otherwise
	// a paced replay would spend a core on scanning its steps.
	maxBlockedSlices = 256
)

// step is an order record with this node's slices of its batches.
type step struct {
	record *wire.OrderRecord
	// before applies to the batches, and after follows the record's changes.
	before, after *assignment
	slices        []logreader.Slice
}

// pipeline turns order records into complete steps. It belongs to the applier's goroutine.
type pipeline struct {
	role       *Storage
	assignment *assignment // after the last of steps
	steps      []*step
	log        *logreader.Reader

	meanSliceBytes int
	// warnedRecord is the last record whose lost batch was logged.
	warnedRecord *wire.OrderRecord
}

func newPipeline(s *Storage, current *assignment) *pipeline {
	p := &pipeline{role: s, assignment: current}
	p.log = logreader.New(logreader.Config{
		Client: s.config.Client, Location: wire.Location{Region: s.config.Region, Zone: s.config.Zone}, Holders: &peerhealth.Tracker{}, MinTimeout: minPullTimeout,
		GetTopology: func() *wire.Topology { return s.getNewestTopology(p.assignment.topology) },
	})
	return p
}

func (p *pipeline) addRecords(records []wire.OrderRecord) {
	pullTime := time.Now().Add(pushTimeout)
	for i := range records {
		record, before := &records[i], p.assignment
		p.assignment = before.applyChanges(record.Changes, p.role.config.ID)
		next := &step{record, before, p.assignment, make([]logreader.Slice, 0, len(record.Batches))}
		for j := range record.Batches {
			batch := &record.Batches[j]
			if batch.HasCommits() && len(batch.Holders) > 0 && len(before.received.keys) > 0 && batch.Routing.MayTouch(before.received.node) {
				next.slices = append(next.slices, logreader.Slice{Batch: batch, Keys: &before.received.keys, PullTime: pullTime})
			}
		}
		p.steps = append(p.steps, next)
	}
}

func (s *step) countBytes() (byteCount int) {
	for i := range s.slices {
		byteCount += len(s.slices[i].Mutations)
	}
	return byteCount
}

// peekStep returns the next step, or nil if it is not complete.
func (p *pipeline) peekStep() *step {
	if len(p.steps) == 0 || !p.collectPushes(p.steps[0]) {
		return nil
	}
	return p.steps[0]
}

// takeStep is peekStep that removes the step.
func (p *pipeline) takeStep() *step {
	next := p.peekStep()
	if next != nil {
		p.steps[0], p.steps = nil, p.steps[1:]
		for i := range next.slices {
			p.meanSliceBytes += (len(next.slices[i].Mutations) - p.meanSliceBytes) / averagedSliceCount
		}
	}
	return next
}

// collectPushes moves the pushed slices of s out of the buffer.
func (p *pipeline) collectPushes(s *step) (isComplete bool) {
	isComplete = true
	for i := range s.slices {
		pending := &s.slices[i]
		if pending.IsCollected {
			continue
		}
		slice, isFound := p.role.pushed.takeSlice(pending.Batch.ID, isComplete && s == p.steps[0])
		// A slice that was cut for another epoch may lack some of this node's keys.
		if isFound && s.before.received.node.GrownEpoch <= slice.Epoch && slice.Epoch <= s.before.topology.Epoch {
			pending.Mutations, pending.IsCollected = slice.Mutations, true
		} else {
			isComplete = false
		}
	}
	return isComplete
}

// collectPulls processes the pulls that have finished or timed out.
func (p *pipeline) collectPulls() {
	p.log.Mode = p.role.getDirectives().PullMode
	if sliceCount := p.log.Collect(); sliceCount > 0 {
		p.role.metrics.pulledSlices.Add(float64(sliceCount))
	}
}

func isLost(slice *logreader.Slice) bool {
	return !slice.IsCollected && errors.Is(slice.RoundError, logreader.ErrLost)
}

// isBatchLost reports whether the next step needs a batch that no holder has.
func (p *pipeline) isBatchLost() bool {
	return len(p.steps) > 0 && slices.ContainsFunc(p.steps[0].slices, func(slice logreader.Slice) bool { return isLost(&slice) })
}

// startPulls requests overdue slices. It returns the delay until the pipeline next has work, at most maxDelay.
func (p *pipeline) startPulls(maxDelay time.Duration) time.Duration {
	now, collectedBytes, blockedCount := time.Now(), 0, 0
	for index, s := range p.steps {
		if collectedBytes >= maxCollectedBytes || blockedCount >= maxBlockedSlices {
			break
		}
		if p.collectPushes(s) && index == 0 {
			maxDelay = 0
		}
		for i := range s.slices {
			slice := &s.slices[i]
			if !p.log.Request(slice, now) {
				blockedCount++
			}
			if !slice.IsCollected {
				collectedBytes += p.meanSliceBytes
			}
			if isLost(slice) && slice.Batch.Version <= p.role.getDirectives().AcceptedLossVersion {
				p.role.config.Logger.Error("skipping a lost batch, as the forced recovery allows", "version", slice.Batch.Version)
				slice.IsCollected = true
			}
			if index == 0 && isLost(slice) && p.warnedRecord != s.record {
				p.warnedRecord = s.record
				p.role.config.Logger.Warn("storage cannot continue, because no log node has a batch that it needs; "+
					"`lamina status` has the next action", "version", slice.Batch.Version)
			}
		}
		collectedBytes += s.countBytes()
	}
	return p.log.Send(now, maxDelay)
}
