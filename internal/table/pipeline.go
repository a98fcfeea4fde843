package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file runs a lane's attempts on a kv.Pipeliner. They read concurrently,
// evaluate one at a time on top of the commits in flight, and commit concurrently.

const (
	// maxUngroupedFailures is the failure count from which a call waits for a group.
	maxUngroupedFailures = 2
	maxReadsPerAttempt   = 3
	// largeItemGroupingPeriod is how long a lane uses groups after two of its
	// attempts met on an item with chunks.
	largeItemGroupingPeriod = time.Second
)

// errStaleInputs means that an attempt started no commit and should read again.
var errStaleInputs = fmt.Errorf("%w: the lane's commits have overtaken the attempt's reads", kv.ErrConflict)

// runPipelinedAttempt is runAttempt for calls in a lane.
func (s *Service) runPipelinedAttempt(ctx context.Context, calls []*writeCall, reservationID uint64) error {
	pipeline := calls[0].pipeline
	for range maxReadsPerAttempt {
		read := pipeline.BeginRead()
		var attempt *writeAttempt
		at, err := s.getWriteVersion(ctx, calls[0].lastFailure)
		if err == nil {
			attempt, err = s.prepareAttempt(ctx, at, calls, reservationID)
		}
		if err != nil {
			pipeline.EndRead(read)
			return err
		}
		if err = attempt.commitInPipeline(ctx, pipeline, read); !errors.Is(err, errStaleInputs) {
			return err
		}
	}
	return errStaleInputs
}

// commitInPipeline evaluates and commits an attempt, and ends its read.
func (a *writeAttempt) commitInPipeline(ctx context.Context, pipeline *hotkey.Pipeline, read hotkey.Read) error {
	pipeline.Lock()
	if blocking := cmp.Or(a.deferDuplicates(pipeline), a.applyPendingWrites(pipeline)); !pipeline.EndRead(read) || blocking != nil {
		pipeline.Unlock()
		if blocking != nil {
			blocking.AwaitOutcome(ctx)
		}
		return errStaleInputs
	}
	evaluated := a.evaluateCalls()
	if len(a.commit.ReadKeys) == 0 {
		pipeline.Unlock()
		return nil
	}
	commit, err := pipeline.StartCommit(a.service.pipeliner, &a.commit, a.dependencies)
	pipeline.Unlock()
	if err == nil {
		err = pipeline.FinishCommit(ctx, commit)
	}
	a.finishCommit(evaluated, err)
	return err
}

// deferDuplicates leaves to a later attempt each call whose token the pipeline has
// written since the read version. If no call remains, it returns such a commit.
func (a *writeAttempt) deferDuplicates(pipeline *hotkey.Pipeline) (blocking *hotkey.Commit) {
	for i, call := range slices.Backward(a.calls) {
		if write, isFound := pipeline.FindWrite(call.tokenKeys.Conflict, a.at.Version); isFound && !call.isDone {
			if a.calls = slices.Concat(a.calls[:i], a.calls[i+1:]); len(a.calls) == 0 {
				return write.Commit
			}
		}
	}
	return nil
}

// applyPendingWrites replaces the items that the pipeline has written since the
// read version. The pipeline holds no chunks, so if the attempt needs some, it
// returns the commit after which the store has them.
func (a *writeAttempt) applyPendingWrites(pipeline *hotkey.Pipeline) (blocking *hotkey.Commit) {
	for i := range a.states {
		state := &a.states[i]
		write, isFound := pipeline.FindWrite(state.key, a.at.Version)
		if !isFound || !state.isDecoded {
			continue
		}
		pending, err := record.Decode(state.table, state.key, write.Value)
		if err != nil || pending.HasChunks() {
			pipeline.RequireGroups(largeItemGroupingPeriod)
			return write.Commit
		}
		state.current, state.writer = pending, write.Commit.Pending
	}
	return nil
}
