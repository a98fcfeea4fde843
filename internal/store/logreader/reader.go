// Package logreader pulls the mutations of ordered batches from the commit log. Storage
// nodes use it for the slices that were not pushed, and the change feed for whole batches.
//
// A caller that must not block works in turns of three steps: Collect the finished pulls,
// Request each slice that it still needs, in order, and Send. It then waits until
// Finished is signalled, or the delay that Send has returned has passed.
//
// # Cost of a replay
//
// A log node decodes a whole batch to serve one node's slice of it, so a
// storage node that is behind after a start or a failure paces its pulls. A
// backup's pulls are paced while it is 30 to 150 s behind; later they are not,
// since the log is held for only five minutes.
package logreader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/peerhealth"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// An unpaced pull is hedged after Config.MinTimeout, plus timeoutPerSlice for each slice, plus
	// hedgeFactor times the duration of a pull that has just ended. The last term stops hedges while all holders are slow.
	timeoutPerSlice  = 400 * time.Microsecond
	hedgeFactor      = 2
	roundInterval    = 25 * time.Millisecond
	maxSlicesPerPull = 512
	// A paced pull waits for the holder's budget, which a hedge would only use up. Its size
	// doubles after a pull that took less than slowPullDuration, and is halved after any other.
	minSlicesPerPacedPull = 32
	maxSlicesPerPacedPull = 128
	slowPullDuration      = 100 * time.Millisecond
	// A holder gets no further pull while one is unanswered, for up to pullTimeout.
	// Its queue is thus bounded by the count of readers, however slow it is.
	pullTimeout = 3 * time.Second
)

// ErrLost means that every holder has answered that it lacks a batch.
var ErrLost = errors.New("no log node has the batch")

var errTimeout = errors.New("the pull timed out")

// Slice is a batch's mutations of some keys, or the state of their pull.
type Slice struct {
	Batch *wire.OrderedBatch
	// Keys must not change. Only slices with the same pointer share a pull.
	Keys *spanset.Set
	// PullTime is the earliest time of the next pull.
	PullTime time.Time
	// The caller sets these itself if it has the mutations from another source.
	Mutations   wire.Mutations
	IsCollected bool
	// RoundError is the result of the last round in which every holder failed.
	RoundError error

	isRequested bool
	// tried holds the holders that have failed in this round. lastError is nil if each lacked the batch.
	tried     []wire.NodeID
	lastError error
}

// VisitCommitted calls visit, in order, with the mutations of the committed transactions, which have their
// versionstamps and corrections. Some may be outside s.Keys. It changes s.Mutations, so call it once.
func (s *Slice) VisitCommitted(visit func(kv.Mutation) error) error {
	var mutation kv.Mutation
	for entries := s.Mutations; len(entries) > 0; {
		position, remaining, err := entries.DecodeNext(&mutation)
		if err == nil && s.Batch.Committed.Contains(position) {
			s.Batch.ResolveMutation(position, &mutation)
			err = visit(mutation)
		}
		if err != nil {
			return fmt.Errorf("the batch at version %d: %w", s.Batch.Version, err)
		}
		entries = remaining
	}
	return nil
}

// Config holds the dependencies of a Reader.
type Config struct {
	Client *rpc.Client
	// Location is that of the reader, which prefers near holders.
	Location    wire.Location
	GetTopology func() *wire.Topology
	Holders     *peerhealth.Tracker
	MinTimeout  time.Duration
}

// pull is one call of wire.MethodPullSlices or wire.MethodReplaySlices.
type pull struct {
	holder     *wire.Node
	slices     []*Slice
	isPaced    bool
	sliceLimit int
	// startTime is zero until the call starts. From hedgeTime on, other holders may be asked.
	startTime, hedgeTime time.Time
	// isReleased means that slices no longer wait for this pull.
	isReleased bool
	// The callback sets these. response is a subsequence of slices.
	response []wire.Slice
	err      error
}

// Reader has one pull at a time from each holder. It belongs to one goroutine.
type Reader struct {
	// Mode may change between two turns.
	Mode wire.PullMode
	// Finished is signalled when Collect has a result to process.
	Finished chan struct{}

	config      Config
	activePulls map[wire.NodeID]*pull
	// lastDuration is that of the last pull that delivered slices, which ended at lastEndTime.
	lastDuration    time.Duration
	lastEndTime     time.Time
	pacedSliceLimit int
	// nextPullTime is the earliest Slice.PullTime that a Request of this turn has had to wait for.
	nextPullTime time.Time

	mu            sync.Mutex
	finishedPulls []*pull
}

// New returns a Reader with no pull in progress. It needs no Close.
func New(config Config) *Reader {
	return &Reader{config: config, pacedSliceLimit: minSlicesPerPacedPull, Finished: make(chan struct{}, 1), activePulls: map[wire.NodeID]*pull{}}
}

// Collect processes the pulls that have finished or timed out, and returns the count of received slices.
func (r *Reader) Collect() (sliceCount int) {
	r.mu.Lock()
	finished := r.finishedPulls
	r.finishedPulls = nil
	r.mu.Unlock()
	for _, call := range finished {
		remaining := call.response
		for _, s := range call.slices {
			if len(remaining) == 0 || remaining[0].ID != s.Batch.ID {
				continue
			}
			if !s.IsCollected {
				s.Mutations, s.IsCollected = remaining[0].Mutations, true
			}
			remaining = remaining[1:]
		}
		sliceCount += len(call.response)
		if len(call.response) > 0 && !call.isPaced {
			r.lastDuration, r.lastEndTime = time.Since(call.startTime), time.Now()
		}
		if r.isSlow(call) {
			r.pacedSliceLimit = max(r.pacedSliceLimit/2, minSlicesPerPacedPull)
		} else if len(call.response) == r.pacedSliceLimit {
			r.pacedSliceLimit = min(2*r.pacedSliceLimit, maxSlicesPerPacedPull)
		}
		r.endPull(call, len(call.response) > 0, call.err)
	}
	for _, call := range r.activePulls {
		switch {
		case call.isPaced && r.Mode == wire.PullUnpaced: // a reader that has caught up must not wait for a budget
			r.endPull(call, true, nil)
		case time.Since(call.startTime) >= pullTimeout:
			r.endPull(call, false, errTimeout)
		case !call.isReleased && !time.Now().Before(call.hedgeTime):
			r.config.Holders.RecordFailure(call.holder.Address)
			call.releaseSlices()
		}
	}
	return sliceCount
}

func (r *Reader) getWideAreaDelay(call *pull) time.Duration {
	if r.config.Location.IsRemote(call.holder) {
		return wire.MaxRegionRoundTrip
	}
	return 0
}

func (r *Reader) isSlow(call *pull) bool {
	return time.Since(call.startTime) >= slowPullDuration+r.getWideAreaDelay(call)
}

// endPull frees the holder of call. A response can end early, so only a holder that fails
// with a nil err has shown that it lacks the slices. A later response still delivers its slices.
func (r *Reader) endPull(call *pull, isHolderUsable bool, err error) {
	if r.activePulls[call.holder.ID] != call {
		return
	}
	delete(r.activePulls, call.holder.ID)
	call.releaseSlices()
	if isHolderUsable {
		r.config.Holders.ForgetFailure(call.holder.Address)
		return
	}
	// A replay needs every holder, also one that was still starting, and loses little by a quick failure.
	if !call.isPaced || r.isSlow(call) {
		r.config.Holders.RecordFailure(call.holder.Address)
	}
	for _, s := range call.slices {
		s.tried, s.lastError = append(s.tried, call.holder.ID), cmp.Or(err, s.lastError)
	}
}

// releaseSlices lets the slices that call has not delivered be requested again.
func (call *pull) releaseSlices() {
	for i := 0; i < len(call.slices) && !call.isReleased; i++ {
		call.slices[i].isRequested = false
	}
	call.isReleased = true
}

// Request adds s to the next pull from its best holder, if it needs one now. It
// returns false if s has to wait until another pull has finished, or Mode has changed.
func (r *Reader) Request(s *Slice, now time.Time) bool {
	if s.IsCollected || s.isRequested {
		return true
	}
	if r.Mode == wire.PullSuspended {
		return false
	}
	if !s.PullTime.After(now) {
		if holder := r.chooseHolder(s); holder != nil {
			return r.addToPull(s, holder)
		}
		s.RoundError, s.tried, s.lastError, s.PullTime = cmp.Or(s.lastError, ErrLost), nil, nil, now.Add(roundInterval)
	}
	if r.nextPullTime.IsZero() || s.PullTime.Before(r.nextPullTime) {
		r.nextPullTime = s.PullTime
	}
	return true
}

// chooseHolder returns the best holder that has not failed in this round, or nil.
// If the batch has an unlisted holder, every other log node follows the listed ones that still answer.
func (r *Reader) chooseHolder(s *Slice) *wire.Node {
	topology := r.config.GetTopology()
	best, isSilent := r.chooseAmong(s, topology, s.Batch.Holders)
	if (best != nil && !isSilent) || !s.Batch.HasUnlistedHolder() {
		return best
	}
	var logNodes []wire.NodeID
	for i := range topology.Nodes {
		if node := &topology.Nodes[i]; node.HasRole(wire.RoleLog) {
			logNodes = append(logNodes, node.ID)
		}
	}
	other, _ := r.chooseAmong(s, topology, logNodes)
	return cmp.Or(other, best)
}

// chooseAmong also reports whether even the best of ids has an overdue pull.
// Each holder has its own budget, so paced pulls also use those in the other zones of the region.
func (r *Reader) chooseAmong(s *Slice, topology *wire.Topology, ids []wire.NodeID) (best *wire.Node, isSilent bool) {
	var bestRank int64
	for _, id := range ids {
		if id > topology.LastNodeID {
			s.lastError = fmt.Errorf("log node %d is not in the topology of epoch %d yet", id, topology.Epoch)
		}
		node := topology.FindNode(id)
		if node == nil || slices.Contains(s.tried, id) {
			continue
		}
		call := r.activePulls[id]
		isBusy := r.Mode == wire.PullPaced && !call.canAdd(s)
		distance := r.config.Location.GetDistance(node)
		rank := r.config.Holders.RankPeer(
			node.Address, node.IsDown, distance == wire.OtherRegion, isBusy, distance != wire.SameZone)
		if call != nil && call.isReleased {
			rank = math.MaxInt64
		}
		if best == nil || rank < bestRank {
			best, bestRank = node, rank
		}
	}
	return best, bestRank == math.MaxInt64
}

// canAdd reports whether s can join call, which is nil for an idle holder.
func (call *pull) canAdd(s *Slice) bool {
	return call == nil || (call.startTime.IsZero() && call.slices[0].Keys == s.Keys && len(call.slices) < call.sliceLimit)
}

func (r *Reader) addToPull(s *Slice, holder *wire.Node) bool {
	call := r.activePulls[holder.ID]
	if !call.canAdd(s) {
		return false
	}
	if call == nil {
		call = &pull{holder: holder, sliceLimit: maxSlicesPerPull}
		if r.Mode == wire.PullPaced {
			call.isPaced, call.sliceLimit = true, r.pacedSliceLimit
		}
		r.activePulls[holder.ID] = call
	}
	call.slices, s.isRequested = append(call.slices, s), true
	return true
}

// Send starts the requested pulls. It returns the delay until a timer expires, at most maxDelay.
func (r *Reader) Send(now time.Time, maxDelay time.Duration) time.Duration {
	delay := maxDelay
	if !r.nextPullTime.IsZero() {
		delay, r.nextPullTime = min(delay, r.nextPullTime.Sub(now)), time.Time{}
	}
	for _, call := range r.activePulls {
		if call.startTime.IsZero() {
			r.sendPull(call, now)
		}
		delay = min(delay, pullTimeout-now.Sub(call.startTime))
		if !call.isReleased {
			delay = min(delay, call.hedgeTime.Sub(now))
		}
	}
	return delay
}

func (r *Reader) sendPull(call *pull, now time.Time) {
	request := wire.PullRequest{Holder: call.holder.ID, Spans: *call.slices[0].Keys}
	for _, s := range call.slices {
		request.IDs = append(request.IDs, s.Batch.ID)
	}
	method, timeout := wire.MethodReplaySlices, pullTimeout
	if !call.isPaced {
		method, timeout = wire.MethodPullSlices, r.config.MinTimeout+time.Duration(len(call.slices))*timeoutPerSlice
		if now.Sub(r.lastEndTime) < r.lastDuration {
			timeout += hedgeFactor * r.lastDuration
		}
		timeout += r.getWideAreaDelay(call)
	}
	call.startTime, call.hedgeTime = now, now.Add(timeout)
	r.config.Client.Start(call.holder.Address, method, request.Encode(), func(payload []byte, err error) {
		if err == nil {
			call.response, err = wire.DecodeSlices(payload)
		}
		if err != nil {
			call.response, call.err = nil, err
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.finishedPulls = append(r.finishedPulls, call)
		select {
		case r.Finished <- struct{}{}:
		default:
		}
	})
}

// PullAll runs turns until each of requested is collected, or has failed on all its holders. It blocks.
func (r *Reader) PullAll(ctx context.Context, requested []Slice) error {
	return r.PullUpTo(ctx, requested, math.MaxInt)
}

// PullUpTo is PullAll, but also returns once the collected slices have maxBytes. The pulls in progress then continue.
func (r *Reader) PullUpTo(ctx context.Context, requested []Slice, maxBytes int) error {
	for {
		r.Collect()
		collectedBytes := 0
		for i := range requested {
			collectedBytes += len(requested[i].Mutations)
		}
		if collectedBytes >= maxBytes {
			return nil
		}
		now, isComplete := time.Now(), true
		for i := range requested {
			s := &requested[i]
			r.Request(s, now)
			if s.RoundError != nil {
				return fmt.Errorf("pulling the batch at version %d: %w", s.Batch.Version, s.RoundError)
			}
			isComplete = isComplete && s.IsCollected
		}
		if isComplete {
			return nil
		}
		select {
		case <-r.Finished:
		case <-time.After(r.Send(now, pullTimeout)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
