package write

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// maxGroupCommitSize is the size from which an attempt takes no further call.
const maxGroupCommitSize = 4 << 20

// writeAttempt is one store transaction for one call or a group of calls: read
// all tokens and items in one round, evaluate the calls in order, commit.
type writeAttempt struct {
	writer *Writer
	at     kv.ReadVersion
	calls  []*writeCall
	// states has one element per distinct item, and is never reallocated.
	states []itemState
	// statesByHash is nil for a single call, whose items are distinct.
	statesByHash map[uint64]*itemState
	arena        keys.Arena
	commit       kv.CommitRequest
	// measured is the part of commit whose size is measuredSize.
	measured     kv.CommitRequest
	measuredSize int
	// descriptorKeys holds the descriptors that are in the read set.
	descriptorKeys [][]byte
	// supersededHeads holds the indexes of head mutations that later ones overwrite.
	supersededHeads []int
	changeCount     uint16
	changeTime      time.Time
	// resultKey is nil unless addResultKey has put it in the conflict sets.
	resultKey []byte
}

// itemState is an item as the attempt's next call sees it.
type itemState struct {
	*bind.Target
	storedHead []byte
	// current includes the changes of the calls evaluated so far.
	current record.Record
	// next is the change of the call being evaluated, until acceptChange.
	next record.Record
	// headIndex and nextHeadIndex locate the mutations of current and next, or are -1.
	headIndex, nextHeadIndex int
	isDecoded, isInReadSet   bool
	// readIndex is the index of key in the read set.
	readIndex int
	// addNumber is the kv.Mutation.AddNumber of the item's change. If it is not 0, trailer
	// lets the store correct the head and the stream record.
	addNumber uint8
	trailer   []byte
}

// runAttempt executes calls as one store transaction at the given version. It
// finishes each call whose answer is then certain. After a nil error, the
// unfinished calls are those that did not fit.
func (w *Writer) runAttempt(ctx context.Context, at kv.ReadVersion, calls []*writeCall, reservationID uint64) error {
	calls = admitCalls(at, calls)
	if len(calls) == 0 {
		return nil
	}
	attempt := &writeAttempt{writer: w, at: at, calls: calls}
	attempt.commit.ReadVersion, attempt.commit.Priority, attempt.commit.ReservationID = at.Version, kv.PriorityBackground, reservationID
	for _, call := range calls {
		if err := w.bindCall(ctx, at, call); err != nil {
			return err
		}
	}
	if err := attempt.readInputs(ctx); err != nil {
		return err
	}
	evaluated := attempt.evaluateCalls()
	if len(attempt.commit.ReadKeys) == 0 {
		if reservationID != 0 && calls[0].failureCount > 0 && w.capabilities.Reservations {
			// An empty commit ends the previous attempt's reservation, which otherwise expires.
			attempt.commit.Priority = kv.PriorityCleanup
			_, _ = w.store.Commit(ctx, &attempt.commit)
		}
		return nil
	}
	w.config.IndexMonitor.CountMutations(len(attempt.commit.Mutations))
	w.metrics.adds.Add(float64(len(attempt.commit.Adds)))
	_, err := w.store.Commit(ctx, &attempt.commit)
	if attempt.hasLostToDuplicate(err) {
		w.metrics.observeAttemptError(err)
		calls[0].isReplay, err = true, nil
	}
	for _, call := range evaluated {
		if !call.isDone {
			call.applyCommitOutcome(err)
		}
	}
	return err
}

// admitCalls finishes the calls that have waited too long, and returns the others.
func admitCalls(at kv.ReadVersion, calls []*writeCall) []*writeCall {
	isAnyStale := false
	for _, call := range calls {
		if err := call.token.Admit(at); err != nil {
			call.abandon(err)
			isAnyStale = true
		}
	}
	if !isAnyStale {
		return calls
	}
	return slices.DeleteFunc(slices.Clone(calls), func(call *writeCall) bool { return call.isDone })
}

// assignStates gives each distinct item one state, which its calls share.
func (a *writeAttempt) assignStates() {
	targetCount := 0
	for _, call := range a.calls {
		targetCount += len(call.targets)
	}
	a.states = make([]itemState, 0, targetCount)
	statePointers := make([]*itemState, 0, targetCount)
	if len(a.calls) > 1 {
		a.statesByHash = make(map[uint64]*itemState, targetCount)
	}
	for _, call := range a.calls {
		for i := range call.targets {
			statePointers = append(statePointers, a.getOrCreateState(&call.targets[i]))
		}
		call.states = statePointers[len(statePointers)-len(call.targets):]
	}
}

func (a *writeAttempt) getOrCreateState(target *bind.Target) *itemState {
	slot := target.KeyHash
	for state := a.statesByHash[slot]; state != nil; state = a.statesByHash[slot] {
		if bytes.Equal(state.Key, target.Key) {
			return state
		}
		slot++
	}
	a.states = a.states[:len(a.states)+1]
	state := &a.states[len(a.states)-1]
	state.Target, state.headIndex = target, -1
	if a.statesByHash != nil {
		a.statesByHash[slot] = state
	}
	return state
}

// readInputs reads every token and item, and finishes the calls that are
// replays. A token record never changes, so finding one needs no validation.
func (a *writeAttempt) readInputs(ctx context.Context) error {
	a.assignStates()
	const keysPerToken = 2
	readKeys := make([][]byte, 0, len(a.states)+keysPerToken*len(a.calls))
	for i := range a.states {
		readKeys = append(readKeys, a.states[i].Key)
	}
	for _, call := range a.calls {
		call.tokenKeys = a.writer.config.Tokens.GetKeys(&call.token, &a.arena, a.at)
		if call.mayHaveRecord() {
			readKeys = append(readKeys, call.tokenKeys.Lookup...)
		}
	}
	values, err := a.writer.store.Get(ctx, a.at.Version, readKeys)
	if err != nil {
		return err
	}
	for i := range a.states {
		a.states[i].storedHead = values[i]
	}
	tokenValues := values[len(a.states):]
	var unloaded []*record.Image
	for _, call := range a.calls {
		if call.mayHaveRecord() {
			keyCount := len(call.tokenKeys.Lookup)
			if err := a.replayCall(ctx, call, tokenValues[:keyCount]); err != nil {
				return err
			}
			tokenValues = tokenValues[keyCount:]
		}
		for _, state := range call.states {
			if call.isDone || call.recordCopy.Key != nil || call.bindErr != nil || state.isDecoded {
				continue
			}
			if state.current, err = record.Decode(state.Table, state.Key, state.storedHead); err != nil {
				call.finish(err)
				continue
			}
			state.isDecoded, unloaded = true, record.AppendIfUnloaded(unloaded, &state.current.Image)
		}
	}
	if unloaded != nil {
		a.skipUnusedChunks()
	}
	return record.Load(ctx, a.writer.store, a.at.Version, unloaded...)
}

// replayCall takes the call's result from its token's record, if tokenValues hold one.
func (a *writeAttempt) replayCall(ctx context.Context, call *writeCall, tokenValues [][]byte) error {
	found, err := call.token.FindRecord(&call.tokenKeys, tokenValues)
	if err != nil {
		call.finish(err)
		return nil
	}
	if found == nil {
		call.recordCopy = kv.Mutation{}
		return nil
	}
	call.result, err = a.writer.loadResult(ctx, a.at.Version, found.Result)
	if err != nil {
		return err
	}
	call.isReplay, call.recordCopy = true, found.Copy
	if found.Copy.Key == nil {
		call.finish(nil)
	}
	return nil
}

// evaluateCalls builds the commit, and returns the calls that it covers. Each call
// sees the items that earlier calls wrote. A call that shares a digest with an earlier
// one is left for the next attempt, which finds that call's record.
func (a *writeAttempt) evaluateCalls() []*writeCall {
	const descriptorsPerAttempt = 2
	mutationCount := len(a.calls)
	for _, call := range a.calls {
		for _, state := range call.states {
			mutationCount += 2 + len(state.Table.Indexes) // The head and the stream record.
		}
	}
	a.commit.Mutations = slices.Grow(a.commit.Mutations, mutationCount)
	readKeyStart := descriptorsPerAttempt + len(a.calls) + 1 // The tokens and the result key.
	keyLists := make([][]byte, 0, 2*readKeyStart+len(a.states))
	a.descriptorKeys = keyLists[:0:descriptorsPerAttempt]
	a.commit.WriteKeys = keyLists[descriptorsPerAttempt:descriptorsPerAttempt:readKeyStart]
	a.commit.ReadKeys = keyLists[readKeyStart:readKeyStart]
	a.changeTime = stream.GetChangeTime(a.at)
	defer a.removeSupersededHeads()
	if len(a.calls) == 1 {
		if !a.calls[0].isDone {
			a.addCall(a.calls[0])
		}
		return a.calls
	}
	evaluated := make([]*writeCall, 0, len(a.calls))
	usedDigests := make(map[keys.TokenDigest]bool, len(a.calls))
	for _, call := range a.calls {
		digests := call.token.GetDigests()
		if call.isDone || slices.ContainsFunc(digests, func(digest keys.TokenDigest) bool { return usedDigests[digest] }) {
			continue
		}
		if a.measuredSize >= maxGroupCommitSize || !a.addCall(call) {
			break
		}
		for _, digest := range digests {
			usedDigests[digest] = true
		}
		evaluated = append(evaluated, call)
	}
	return evaluated
}

// addCall adds the call's conflict keys and mutations to the commit, or returns
// false if they do not fit.
func (a *writeAttempt) addCall(call *writeCall) bool {
	commit := &a.commit
	commit.ReadKeys = append(commit.ReadKeys, call.tokenKeys.Conflicts...)
	commit.WriteKeys = append(commit.WriteKeys, call.tokenKeys.Conflicts...)
	call.isReplay = call.recordCopy.Key != nil
	switch {
	case call.isReplay:
		commit.Mutations = append(commit.Mutations, call.recordCopy)
	case call.bindErr != nil:
		a.addRefusal(call)
	default:
		for _, state := range call.states {
			a.addDescriptorKey(state.Table.ConflictKey)
			if !state.isInReadSet {
				state.readIndex = len(commit.ReadKeys)
				state.isInReadSet, commit.ReadKeys = true, append(commit.ReadKeys, state.Key)
			}
		}
		if !a.evaluateCall(call, a.measuredSize == 0) {
			*commit = a.measured
			return false
		}
	}
	if call.request.Actions[0].Kind != actionExpire {
		commit.Priority = kv.PriorityDefault
	}
	a.measuredSize = a.measureCommit()
	a.measured = *commit
	return true
}

// addRefusal validates the descriptors behind call.bindErr. The error is usually not
// recorded, so that the caller can correct the request and keep its token. It is if
// another attempt may be waiting, which could otherwise commit after a schema change.
func (a *writeAttempt) addRefusal(call *writeCall) {
	for i := range call.targets {
		a.addDescriptorKey(call.targets[i].Table.ConflictKey)
	}
	a.addDescriptorKey(keys.TableDescriptor(call.request.Actions[len(call.targets)].TableName))
	call.result = newRefusedResult(call.bindErr, call.request, len(call.targets))
	if call.hasOtherAttempts() || call.isForwarded {
		a.appendRecordMutations(call)
	}
}

func (a *writeAttempt) addDescriptorKey(key []byte) {
	if !containsKey(a.descriptorKeys, key) {
		a.descriptorKeys, a.commit.ReadKeys = append(a.descriptorKeys, key), append(a.commit.ReadKeys, key)
	}
}

func containsKey(list [][]byte, key []byte) bool {
	return slices.ContainsFunc(list, func(other []byte) bool { return bytes.Equal(other, key) })
}

// measureCommit returns a.commit.Size(), visiting only the last call's part.
func (a *writeAttempt) measureCommit() int {
	added := kv.CommitRequest{
		ReadKeys:  a.commit.ReadKeys[len(a.measured.ReadKeys):],
		WriteKeys: a.commit.WriteKeys[len(a.measured.WriteKeys):],
		Mutations: a.commit.Mutations[len(a.measured.Mutations):],
	}
	return a.measuredSize + added.Size()
}

// acceptChange makes state.next visible to the later calls.
func (a *writeAttempt) acceptChange(state *itemState) {
	if state.headIndex >= 0 && state.headIndex != state.nextHeadIndex {
		a.supersededHeads = append(a.supersededHeads, state.headIndex)
	}
	state.current, state.headIndex = state.next, state.nextHeadIndex
}

// removeSupersededHeads leaves one write of a hot item's head per group.
func (a *writeAttempt) removeSupersededHeads() {
	if len(a.supersededHeads) == 0 {
		return
	}
	for _, i := range a.supersededHeads {
		a.commit.Mutations[i].Key = nil
	}
	a.commit.Mutations = slices.DeleteFunc(a.commit.Mutations, func(mutation kv.Mutation) bool { return mutation.Key == nil })
}

// applyCommitOutcome updates an evaluated call with the result of its commit.
func (c *writeCall) applyCommitOutcome(commitErr error) {
	if commitErr == nil {
		c.isDone = true
	} else if errors.Is(commitErr, kv.ErrUnknownOutcome) {
		c.mayHaveCommitted = true
	} else if conflict, ok := errors.AsType[*kv.ConflictError](commitErr); ok {
		if c.hasTokenConflict(conflict) {
			return // A duplicate won, which says nothing about contention.
		}
		for i := range c.targets {
			if target := &c.targets[i]; containsKey(conflict.Keys, target.Key) && !slices.Contains(c.conflictHashes, target.KeyHash) {
				c.conflictHashes = append(c.conflictHashes, target.KeyHash)
			}
		}
	}
}
