// Package write executes the calls that change items.
package write

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// writeCall is the state of one write across its attempts.
type writeCall struct {
	request *Request
	token   token.Token
	// isForwarded is true if another node sent the call, and may also execute it.
	isForwarded bool

	// targets has one element per action, or per action before the one that
	// caused bindErr. Both hold under the metadata version boundVersion.
	targets      []bind.Target
	bindErr      error
	boundVersion kv.Version
	// addRefusals[i] is true once the stored item has ruled out an add for targets[i].
	addRefusals []bool

	// states and tokenKeys belong to the current attempt.
	states    []*itemState
	tokenKeys token.Keys
	// recordCopy, unless its Key is nil, is all that a replay has yet to commit.
	recordCopy kv.Mutation

	// The answer is result, unless err is set. It is tentative until isDone.
	result   writeResult
	err      error
	isReplay bool
	isDone   bool

	// mayHaveCommitted is true once a commit or a forward had an unknown outcome.
	mayHaveCommitted bool
	failureCount     int
	lastFailure      error
	// conflictHashes holds the keyHash of each target that caused an abort.
	conflictHashes []uint64
	// wasQueued is true if the call found its lane busy.
	wasQueued bool
	// needsGroup is true once the call has failed after a release.
	needsGroup bool
	// isReleased is true if the call's lane has told it to run by itself.
	isReleased bool
	// groupConflictCount counts its groups that conflicted, and memberConflictCount
	// those of them that a key other than the lane's aborted.
	groupConflictCount, memberConflictCount int
}

func newWriteCall(request *Request) (*writeCall, error) {
	fingerprint, err := fingerprintRequest(request)
	return &writeCall{request: request, token: token.New(request.Identity, fingerprint)}, err
}

func (c *writeCall) buildResponse() (Response, error) {
	if c.err != nil {
		return Response{}, apierror.Convert(c.err)
	}
	return c.result.buildResponse(c.request, c.isReplay)
}

// IsDone implements hotkey.Call.
func (c *writeCall) IsDone() bool { return c.isDone || c.isReleased }

// IsForwarded implements hotkey.Call.
func (c *writeCall) IsForwarded() bool { return c.isForwarded }

// GetWeight implements hotkey.Call.
func (c *writeCall) GetWeight() int { return len(c.request.Actions) }

func (c *writeCall) finish(err error) { c.isDone, c.err = true, err }

// abandon finishes the call with a store error, after which the token is unsettled.
func (c *writeCall) abandon(err error) {
	if c.hasOtherAttempts() {
		err = fmt.Errorf("%w: %w", kv.ErrUnknownOutcome, err)
	}
	c.finish(err)
}

// hasOtherAttempts reports whether another attempt may have committed, or may yet. A
// missing token record settles nothing: an SDK's earlier attempt may still be waiting.
func (c *writeCall) hasOtherAttempts() bool {
	return c.mayHaveCommitted || c.request.Identity.IsRetry || c.recordCopy.Key != nil
}

// mayHaveRecord is false for a token that no commit can have contained yet.
func (c *writeCall) mayHaveRecord() bool {
	return c.token.Source != token.SourceGenerated || c.mayHaveCommitted || c.isForwarded
}

// Write executes a PutItem, UpdateItem, DeleteItem, BatchWriteItem or
// TransactWriteItems, which must have at least one action. It retries conflicts
// and settles unknown commits until ctx ends.
func (w *Writer) Write(ctx context.Context, request *Request) (Response, error) {
	call, err := newWriteCall(request)
	if err != nil {
		return Response{}, apierror.Convert(err)
	}
	w.executeCall(ctx, call)
	w.metrics.observeCall(call)
	return call.buildResponse()
}

// executeCall finishes call: by itself while its items are uncontended, and
// otherwise in a group.
func (w *Writer) executeCall(ctx context.Context, call *writeCall) {
	calls := []*writeCall{call}
	var reservationID uint64
	for !call.isDone {
		at, err := w.getWriteVersion(ctx, call.lastFailure)
		if err == nil {
			if err := call.token.Admit(at); err != nil {
				call.abandon(err)
				break
			}
			err = w.bindCall(ctx, at, call)
		}
		if err == nil {
			if route, isContended := w.routeCall(call); isContended {
				w.executeContendedCall(ctx, call, route)
				return
			}
			if call.failureCount == kv.ReservationThreshold {
				reservationID = rand.Uint64()
			}
			err = w.runAttempt(ctx, at, calls, reservationID)
		}
		w.handleAttemptError(ctx, calls, err)
	}
	w.recordContention(call, nil)
}

// getWriteVersion returns the version for an attempt that follows lastErr.
func (w *Writer) getWriteVersion(ctx context.Context, lastErr error) (kv.ReadVersion, error) {
	if lastErr == nil || errors.Is(lastErr, kv.ErrConflict) {
		return w.store.GetRecentReadVersion(ctx)
	}
	return w.store.GetReadVersion(ctx)
}

// maxRetryDelay bounds the random delay before an attempt that follows several failures.
const maxRetryDelay = 20 * time.Millisecond

// handleAttemptError finishes the calls that must not run again after err, which
// may be nil, and delays the others if they keep failing. An ended ctx must be that of calls[0].
func (w *Writer) handleAttemptError(ctx context.Context, calls []*writeCall, err error) {
	if err == nil {
		return
	}
	w.metrics.observeAttemptError(err)
	if ctx.Err() != nil {
		if !calls[0].isDone {
			calls[0].abandon(err)
		}
		return
	}
	isRefusal := errors.Is(err, kv.ErrOverloaded) || errors.Is(err, kv.ErrUnavailable)
	failureCount := 0
	for _, call := range calls {
		switch {
		case call.isDone:
		case kv.IsAborted(err), errors.Is(err, kv.ErrUnknownOutcome), isRefusal && call.mayHaveCommitted:
			call.failureCount++
			call.lastFailure = err
			failureCount = max(failureCount, call.failureCount)
		default:
			call.abandon(err)
		}
	}
	// The first retries are immediate, which lets a reservation take effect.
	if excess := failureCount - 2*kv.ReservationThreshold; excess > 0 {
		time.Sleep(rand.N(min(time.Duration(excess)*time.Millisecond, maxRetryDelay)))
	}
}

// bindCall resolves the call's actions against the descriptors at the given
// version. It returns only store errors; an invalid action sets call.bindErr.
func (w *Writer) bindCall(ctx context.Context, at kv.ReadVersion, call *writeCall) error {
	if call.targets != nil && call.boundVersion == at.MetadataVersion {
		return nil
	}
	request := call.request
	targets := make([]bind.Target, 0, len(request.Actions))
	arena := keys.NewArena(len(request.Actions))
	var err error
	for i := 0; i < len(request.Actions) && err == nil; i++ {
		var table *catalog.Table
		if table, err = w.config.Catalog.Get(ctx, at, request.Actions[i].TableName); err == nil {
			targets, err = call.bindAction(targets, &arena, table, &request.Actions[i])
		} else if !errors.Is(err, catalog.ErrTableNotFound) {
			return err
		}
	}
	call.targets, call.bindErr, call.boundVersion = targets, err, at.MetadataVersion
	call.addRefusals = make([]bool, len(targets))
	return nil
}

func (c *writeCall) bindAction(targets []bind.Target, arena *keys.Arena, table *catalog.Table, action *Action) ([]bind.Target, error) {
	if err := validateAction(table, c.request.Operation, action); err != nil {
		return targets, err
	}
	if c.token.Source == token.SourceGenerated {
		if err := checkTokenPolicy(table, c.request, action); err != nil {
			return targets, err
		}
	}
	return bind.AppendTarget(targets, arena, table, action.Item, c.request.Operation == TransactWriteItems)
}

// DeleteExpiredItems deletes those of up to 100 distinct items of table that are
// still expired when the deletion commits.
func (w *Writer) DeleteExpiredItems(ctx context.Context, table *catalog.Table, itemKeys [][]byte) error {
	actions := make([]Action, len(itemKeys))
	for i, itemKey := range itemKeys {
		key, err := record.DecodeKey(nil, table, itemKey)
		if err != nil {
			return err
		}
		actions[i] = Action{Kind: actionExpire, TableName: table.Name, Item: key}
	}
	for len(actions) > 0 {
		call := &writeCall{request: &Request{Operation: BatchWriteItem, Actions: actions}, token: token.New(token.Identity{}, 0)}
		w.executeCall(ctx, call)
		if errors.Is(call.bindErr, catalog.ErrTableNotFound) {
			return call.bindErr
		}
		if _, err := call.buildResponse(); err != nil {
			return cmp.Or(call.err, err)
		}
		actions = actions[len(actions)-call.result.unprocessedCount:]
	}
	return nil
}
