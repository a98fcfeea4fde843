package table

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/stream"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// maxGroupCommitSize is the size from which an attempt takes no further call.
const maxGroupCommitSize = 4 << 20

// writeAttempt is one store transaction for one call or a group of calls: read
// all tokens and items in one round, evaluate the calls in order, commit.
type writeAttempt struct {
	service *Service
	at      kv.ReadVersion
	calls   []*writeCall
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
	adds            []kv.Add
	// resultKey is nil unless addResultKey has put it in the conflict sets.
	resultKey []byte
	// These back the arena, the calls' states and the lists of keys.
	arenaBlock    []byte
	statePointers []*itemState
	keyLists      [][]byte
}

const (
	attemptArenaSize    = 6 << 10
	maxPooledStateCount = 32
)

var writeAttempts = sync.Pool{New: func() any { return &writeAttempt{arenaBlock: make([]byte, attemptArenaSize)} }}

// release lets another attempt reuse a's memory. The commit must have succeeded;
// otherwise the store or its error may still refer to that memory.
func (a *writeAttempt) release() {
	for _, call := range a.calls {
		call.states = nil
	}
	if len(a.statePointers) > maxPooledStateCount {
		return
	}
	clear(a.states)
	clear(a.commit.Mutations)
	*a = writeAttempt{
		arenaBlock: a.arenaBlock, keyLists: a.keyLists, states: a.states[:0], statePointers: a.statePointers[:0],
		adds: a.adds[:0], commit: kv.CommitRequest{Mutations: a.commit.Mutations[:0]},
	}
	writeAttempts.Put(a)
}

// itemState is an item as the attempt's next call sees it.
type itemState struct {
	*target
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
func (s *Service) runAttempt(ctx context.Context, at kv.ReadVersion, calls []*writeCall, reservationID uint64) error {
	attempt := writeAttempts.Get().(*writeAttempt)
	attempt.service, attempt.at, attempt.calls, attempt.arena = s, at, calls, keys.NewArenaIn(attempt.arenaBlock)
	attempt.commit.ReadVersion, attempt.commit.Priority, attempt.commit.ReservationID = at.Version, kv.PriorityBackground, reservationID
	for _, call := range calls {
		if err := s.bindCall(ctx, at, call); err != nil {
			return err
		}
	}
	if err := attempt.readInputs(ctx); err != nil {
		return err
	}
	evaluated := attempt.evaluateCalls()
	if len(attempt.commit.ReadKeys) == 0 {
		if reservationID != 0 && calls[0].failureCount > 0 && s.hasReservations() {
			// An empty commit ends the previous attempt's reservation, which otherwise expires.
			attempt.commit.Priority = kv.PriorityCleanup
			_, _ = s.store.Commit(ctx, &attempt.commit)
		}
		return nil
	}
	s.indexMonitor.CountMutations(len(attempt.commit.Mutations))
	_, err := attempt.sendCommit(ctx)
	if err == nil {
		defer attempt.release()
	} else if attempt.hasLostToDuplicate(err) {
		s.writeMetrics.observeAttemptError(err)
		calls[0].isReplay, err = true, nil
	}
	for _, call := range evaluated {
		if !call.isDone {
			call.applyCommitOutcome(err)
		}
	}
	return err
}

// assignStates gives each distinct item one state, which its calls share.
func (a *writeAttempt) assignStates() {
	targetCount := 0
	for _, call := range a.calls {
		targetCount += len(call.targets)
	}
	a.states, a.statePointers = slices.Grow(a.states, targetCount), slices.Grow(a.statePointers, targetCount)
	if len(a.calls) > 1 {
		a.statesByHash = make(map[uint64]*itemState, targetCount)
	}
	for _, call := range a.calls {
		for i := range call.targets {
			a.statePointers = append(a.statePointers, a.getOrCreateState(&call.targets[i]))
		}
		call.states = a.statePointers[len(a.statePointers)-len(call.targets):]
	}
}

func (a *writeAttempt) getOrCreateState(target *target) *itemState {
	slot := target.keyHash
	for state := a.statesByHash[slot]; state != nil; state = a.statesByHash[slot] {
		if bytes.Equal(state.key, target.key) {
			return state
		}
		slot++
	}
	a.states = a.states[:len(a.states)+1]
	state := &a.states[len(a.states)-1]
	state.target, state.headIndex = target, -1
	if a.statesByHash != nil {
		a.statesByHash[slot] = state
	}
	return state
}

// readInputs reads every token and item, and finishes the calls that are
// replays. A token record never changes, so finding one needs no validation.
func (a *writeAttempt) readInputs(ctx context.Context) error {
	a.assignStates()
	const keysPerToken = len(token.Keys{}.Lookup)
	readKeys := make([][]byte, 0, len(a.states)+keysPerToken*len(a.calls))
	for i := range a.states {
		readKeys = append(readKeys, a.states[i].key)
	}
	for _, call := range a.calls {
		call.tokenKeys = call.token.GetKeys(a.at.StoreTime)
		if call.mayHaveRecord() {
			readKeys = append(readKeys, call.tokenKeys.Lookup[:]...)
		}
	}
	values, err := a.service.store.Get(ctx, a.at.Version, readKeys)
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
			if err := a.replayCall(ctx, call, tokenValues[:keysPerToken]); err != nil {
				return err
			}
			tokenValues = tokenValues[keysPerToken:]
		}
		for _, state := range call.states {
			if call.isDone || call.bindErr != nil || state.isDecoded {
				continue
			}
			if state.current, err = record.Decode(state.table, state.key, state.storedHead); err != nil {
				call.finish(err)
				continue
			}
			state.isDecoded, unloaded = true, appendIfUnloaded(unloaded, &state.current.Image)
		}
	}
	if unloaded != nil {
		a.skipUnusedChunks()
	}
	return record.Load(ctx, a.service.store, a.at.Version, unloaded...)
}

// replayCall finishes call if tokenValues hold a record of its token.
func (a *writeAttempt) replayCall(ctx context.Context, call *writeCall, tokenValues [][]byte) error {
	encoded, found, err := call.token.DecodeResult(tokenValues)
	if err != nil {
		call.finish(err)
	} else if found {
		if call.result, err = a.service.loadResult(ctx, a.at.Version, encoded); err != nil {
			return err
		}
		call.isReplay = true
		call.finish(nil)
	}
	return nil
}

// evaluateCalls builds the commit, and returns the prefix of a.calls that it
// covers. Each call sees the items and the tokens that earlier calls wrote.
func (a *writeAttempt) evaluateCalls() []*writeCall {
	const descriptorsPerAttempt = 2
	mutationCount := len(a.calls)
	for _, call := range a.calls {
		for _, state := range call.states {
			mutationCount += 2 + len(state.table.Indexes) // The head and the stream record.
		}
	}
	a.commit.Mutations = slices.Grow(a.commit.Mutations, mutationCount)
	readKeyStart := descriptorsPerAttempt + len(a.calls) + 1 // The tokens and the result key.
	a.keyLists = slices.Grow(a.keyLists, 2*readKeyStart+len(a.states))
	a.descriptorKeys = a.keyLists[:0:descriptorsPerAttempt]
	a.commit.WriteKeys = a.keyLists[descriptorsPerAttempt:descriptorsPerAttempt:readKeyStart]
	a.commit.ReadKeys = a.keyLists[readKeyStart:readKeyStart]
	a.changeTime = stream.GetChangeTime(a.at)
	var callsByToken map[keys.TokenDigest]*writeCall
	if len(a.calls) > 1 {
		callsByToken = make(map[keys.TokenDigest]*writeCall, len(a.calls))
	}
	defer a.removeSupersededHeads()
	for i, call := range a.calls {
		if call.isDone {
			continue
		}
		call.isReplay, call.err = false, call.bindErr
		if original := callsByToken[call.token.Digest]; original != nil {
			call.result, call.isReplay, call.err = original.result, true, nil
			if original.token != call.token {
				call.err = token.ErrMismatch
			}
			continue
		}
		if a.measuredSize >= maxGroupCommitSize || !a.addCall(call) {
			return a.calls[:i]
		}
		if callsByToken != nil && call.bindErr == nil {
			callsByToken[call.token.Digest] = call
		}
	}
	return a.calls
}

// addCall adds the call's conflict keys and mutations to the commit, or returns
// false if they do not fit. A call with a bindErr writes nothing, but the commit
// still validates the descriptors and the token behind that answer.
func (a *writeAttempt) addCall(call *writeCall) bool {
	commit := &a.commit
	commit.ReadKeys = append(commit.ReadKeys, call.tokenKeys.Conflict)
	commit.WriteKeys = append(commit.WriteKeys, call.tokenKeys.Conflict)
	for _, state := range call.states {
		a.addDescriptorKey(state.table.ConflictKey)
		if call.bindErr == nil && !state.isInReadSet {
			state.readIndex = len(commit.ReadKeys)
			state.isInReadSet, commit.ReadKeys = true, append(commit.ReadKeys, state.key)
		}
	}
	if call.bindErr != nil {
		a.addDescriptorKey(keys.TableDescriptor(call.request.Actions[len(call.targets)].TableName))
	} else if !a.evaluateCall(call, a.measuredSize == 0) {
		*commit = a.measured
		return false
	}
	if call.request.Actions[0].Kind != actionExpire {
		commit.Priority = kv.PriorityDefault
	}
	a.measuredSize = a.measureCommit()
	a.measured = *commit
	return true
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
		if containsKey(conflict.Keys, c.tokenKeys.Conflict) {
			return // A duplicate won, which says nothing about contention.
		}
		for i := range c.targets {
			if target := &c.targets[i]; containsKey(conflict.Keys, target.key) && !slices.Contains(c.conflictHashes, target.keyHash) {
				c.conflictHashes = append(c.conflictHashes, target.keyHash)
			}
		}
	}
}
