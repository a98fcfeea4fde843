package storage

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	handoffSearchInterval = 500 * time.Millisecond
	handoffReadTimeout    = 5 * time.Second
)

// replayer applies the handoff logs that other nodes have kept while this one was
// absent. It works beside the subscriber and the pipeline, which restart from the end
// of each chunk and take over once the commit log has what follows.
type replayer struct {
	// found receives exactly one result for each search.
	found       chan handoffSearch
	isSearching bool
	searchTime  time.Time
	// exhaustedVersion is the last version that no handoff log was proven to continue, plus 1.
	exhaustedVersion kv.Version
}

// handoffSearch is the search for the chunk that continues the order after a version.
type handoffSearch struct {
	after kv.Version
	// hasGap means that the commit log lacked what follows when the search started.
	// The keepers are then those that the leader knows, and each has saved all that is trimmed.
	hasGap bool

	// chunk is nil if none was found. That is a proof only if err is nil too.
	chunk *wire.HandoffChunk
	err   error
}

// isBatchLost reports whether neither the commit log nor a handoff log has the next step.
func (a *applier) isBatchLost() bool {
	return a.replayer.exhaustedVersion == a.version+1 && a.pipeline.isBatchLost()
}

func (a *applier) startHandoffSearchIfDue(ctx context.Context) {
	if r := &a.replayer; r.isSearching || time.Since(r.searchTime) < handoffSearchInterval {
		return
	}
	hasGap := a.subscriber.isTrimmed() || a.pipeline.isBatchLost()
	if hasGap || len(a.role.config.Locator.GetTopology().GetHandoffs(a.role.config.ID)) > 0 {
		a.startHandoffSearch(ctx, handoffSearch{after: a.version, hasGap: hasGap})
	}
}

func (a *applier) startHandoffSearch(ctx context.Context, search handoffSearch) {
	a.replayer.isSearching, a.replayer.searchTime = true, time.Now()
	a.workers.Go(func() {
		search.chunk, search.err = a.role.findHandoffChunk(ctx, search)
		a.replayer.found <- search
	})
}

func (s *Storage) findHandoffChunk(ctx context.Context, search handoffSearch) (*wire.HandoffChunk, error) {
	topology := s.config.Locator.GetTopology()
	if search.hasGap {
		ctx, cancel := context.WithTimeout(ctx, handoffReadTimeout)
		defer cancel()
		position, err := locator.CallLeader(ctx, s.config.Locator, wire.GetOrderPosition, struct{}{})
		if err != nil {
			return nil, err
		}
		topology = position.Topology
	}
	var failures error
	for _, handoff := range slices.Backward(topology.GetHandoffs(s.config.ID)) { // the newest keeper is the likeliest to be up
		if handoff.Since > search.after {
			continue
		}
		chunk, err := s.readHandoffChunk(ctx, topology.FindNode(handoff.Keeper), handoffRequest{handoff, search.after})
		if chunk != nil {
			return chunk, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func (s *Storage) readHandoffChunk(ctx context.Context, keeper *wire.Node, request handoffRequest) (*wire.HandoffChunk, error) {
	if keeper.IsDown {
		return nil, errors.New("the keeper of a handoff log is down")
	}
	ctx, cancel := context.WithTimeout(ctx, handoffReadTimeout)
	defer cancel()
	payload, _ := json.Marshal(request) // no field can fail
	response, err := s.bulkClient.Call(ctx, keeper.Address, methodReadHandoff, payload)
	if err != nil || len(response) == 0 {
		return nil, err
	}
	s.metrics.replayedBytes.Add(float64(len(response)))
	chunk, err := wire.DecodeHandoffChunk(response)
	if err != nil {
		return nil, err
	}
	return chunk, nil
}

// finishHandoffSearch takes the value received from replayer.found.
func (a *applier) finishHandoffSearch(ctx context.Context, search handoffSearch) error {
	a.replayer.isSearching = false
	if search.chunk != nil && search.chunk.GetLastVersion() > a.version {
		a.startHandoffSearch(ctx, handoffSearch{after: search.chunk.GetLastVersion()})
		return a.applyHandoffChunk(ctx, search.chunk)
	}
	if search.chunk == nil && search.err == nil && search.hasGap && search.after == a.version {
		a.replayer.exhaustedVersion = a.version + 1
		if a.subscriber.isTrimmed() {
			return errTrimmed
		}
	}
	return nil
}

func (a *applier) applyHandoffChunk(ctx context.Context, chunk *wire.HandoffChunk) error {
	current := newAssignment(a.topology, a.role.config.ID)
	a.discardRows(a.owned.SubtractSpans(chunk.Spans))
	for _, saved := range chunk.Steps {
		if saved.Version <= a.version {
			continue
		}
		if err := a.waitForBacklog(ctx); err != nil {
			return err
		}
		batch := &wire.OrderedBatch{Version: saved.Version, Committed: wire.Bitmap{1}}
		next := &step{
			record: &wire.OrderRecord{Version: saved.Version, Changes: saved.Changes},
			before: current, after: current, slices: []pendingSlice{{batch: batch, mutations: saved.Mutations}},
		}
		if len(saved.Changes) > 0 {
			next.after = newAssignment(current.topology.Apply(saved.Changes), a.role.config.ID)
		}
		if err := a.applyStep(next); err != nil {
			return err
		}
		if next.after != current {
			current = next.after
			a.discardRows(a.owned.SubtractSpans(chunk.Spans))
		}
	}
	a.subscriber.restartAfter(a.version)
	a.pipeline, a.deferred = newPipeline(a.role, current), nil
	return nil
}
