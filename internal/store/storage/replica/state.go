// Package replica tracks what a storage node has of each key: whether it applies
// the key's mutations, may serve it, or must still copy it. It does no I/O.
//
//	Unowned -> Gained -> Missing -> Filled -> Current    a range copy
//	           Current -> Stale  -> Filled -> Current    a catch-up
//	          Current -> Missing -> Filled -> Current    an outvoted replica
//	Unowned -> Created -> Current                        a range that starts empty
package replica

import "github.com/beacon-ledger/lamina/internal/kv"

// Phase says what the node's rows of a key are.
type Phase uint8

const (
	// Unowned keys belong to other nodes.
	Unowned Phase = iota
	// Gained keys are owned, but the node does not receive their mutations yet.
	Gained
	// Missing keys need a full copy, which replaces any rows that they have.
	Missing
	// Stale keys have exactly the rows of State.Version, and need only the later changes.
	Stale
	// Filled keys are maintained, but a crash would make them Missing or Stale again.
	Filled
	// Created keys have started empty since the last flush began. They are readable.
	Created
	// Current keys are maintained, readable, and recovered from the commit log after a crash.
	Current
)

// Durability says whether a restart would find the last change of a key's phase.
type Durability uint8

const (
	Flushed Durability = iota
	Flushing
	Unflushed
)

// State describes one key. The zero value is that of an empty database.
type State struct {
	Phase      Phase
	Durability Durability
	// Version is 0 unless Phase is Stale.
	Version kv.Version
}

// IsOwned reports whether the node is a replica or a learner of the key.
func (s State) IsOwned() bool { return s.Phase != Unowned }

// IsMaintained reports whether the rows are those of the applied version.
func (s State) IsMaintained() bool { return s.Phase == Filled || s.IsReadable() }

// IsReadable reports whether the node may serve the key to clients and to other replicas.
func (s State) IsReadable() bool { return s.Phase == Created || s.Phase == Current }

// IsUnfilled reports whether the key waits for a copy. Its mutations are skipped.
func (s State) IsUnfilled() bool { return s.IsOwned() && !s.IsMaintained() }

// NeedsFullCopy reports whether the key is unfilled, and its rows are of no known version.
func (s State) NeedsFullCopy() bool { return s.Phase == Gained || s.Phase == Missing }

// IsIncomplete reports whether the key is owned, but does not count as a copy.
func (s State) IsIncomplete() bool { return s.IsOwned() && !s.IsReadable() }

// CanStartCopy reports whether a page of the key may be requested. A full copy bypasses the
// write buffer and is durable at once, so it waits until the buffer has no write to the key,
// and the stored state no longer claims its rows. Changes go through the write buffer.
func (s State) CanStartCopy() bool {
	return s.Phase == Stale || (s.Phase == Missing && s.Durability == Flushed)
}

// NeedsFlushBeforeCopy reports whether the key's copy waits for a flush that has not started.
func (s State) NeedsFlushBeforeCopy() bool { return s.IsUnfilled() && s.Durability == Unflushed }

// HasAllChangesBuffered reports whether the key has been maintained since the last flush began.
// Only then does the write buffer describe its changes to other replicas.
func (s State) HasAllChangesBuffered() bool {
	return s.Phase == Current || (s.Phase == Filled && s.Durability == Flushing)
}

// Event is something that happens to a key.
type Event uint8

const (
	// Gain makes the node a member of the key's range.
	Gain Event = iota
	// Create is Gain for a range that had no member, and so has no data.
	Create
	// Receive means that all later mutations of the key reach the node.
	Receive
	// Lose ends the node's membership.
	Lose
	// Discard gives up the rows, because they are wrong or cannot be maintained.
	Discard
	// FastForward skips the mutations after the applied version.
	FastForward
	// LoseHistory means that no replica has the changes of a stale key. The rows stay until they are replaced.
	LoseHistory
	// Fill means that a page, and the mutations since its version, are written.
	Fill
	// Accept is an operator's decision that the rows count as current, whatever they are.
	Accept
	// Outvote means that a majority of the replicas had other rows at a recent version. The rows stay until they are replaced.
	Outvote
	// StartFlush and FinishFlush apply to all keys.
	StartFlush
	FinishFlush
)

// Actions is what the caller must do for the keys of a transition, in field order.
type Actions struct {
	// CancelsCopy means that a page in flight must end without filling the key.
	CancelsCopy bool
	// ClearsRows means that a range clear must be added to the write buffer.
	ClearsRows bool
}

// Next returns the state after event, which happens at the applied version. isValid is
// false, and the state is unchanged, if the caller must never send event in that state.
func Next(s State, event Event, version kv.Version) (next State, actions Actions, isValid bool) {
	cancel, clear := Actions{CancelsCopy: true}, Actions{CancelsCopy: true, ClearsRows: true}
	switch {
	case event == Gain && !s.IsOwned():
		return State{Phase: Gained, Durability: s.Durability}, Actions{}, true
	case event == Create && !s.IsOwned():
		return State{Phase: Created}, Actions{}, true
	case event == Receive && s.Phase == Gained:
		return State{Phase: Missing, Durability: s.Durability}, Actions{}, true
	case event == Lose && s.IsOwned():
		return State{Phase: Unowned, Durability: Unflushed}, clear, true
	case event == Discard && (s.Phase == Unowned || s.Phase == Gained):
		return State{Phase: s.Phase, Durability: Unflushed}, clear, true
	case event == Discard:
		return State{Phase: Missing, Durability: Unflushed}, clear, true
	case event == FastForward && s.IsMaintained():
		return State{Phase: Stale, Version: version}, cancel, true
	case event == FastForward && s.IsOwned(): // the mutations saved for a page would have a gap
		return s, cancel, true
	case event == LoseHistory && s.Phase == Stale, event == Outvote && (s.Phase == Stale || s.IsMaintained()):
		return State{Phase: Missing, Durability: Unflushed}, cancel, true
	case event == Fill && s.CanStartCopy():
		return State{Phase: Filled, Durability: Unflushed}, Actions{}, true
	case event == Accept && s.IsUnfilled():
		return State{Phase: Filled, Durability: Unflushed}, cancel, true
	case event == StartFlush && s.Phase == Created:
		return State{Phase: Current}, Actions{}, true
	case event == StartFlush && s.Durability == Unflushed:
		return State{Phase: s.Phase, Durability: Flushing}, Actions{}, true
	case event == FinishFlush && s.Durability == Flushing && s.Phase == Filled:
		return State{Phase: Current}, Actions{}, true
	case event == FinishFlush && s.Durability == Flushing:
		return State{Phase: s.Phase}, Actions{}, true
	case event == StartFlush: // flushes do not overlap
		return s, Actions{}, s.Durability != Flushing
	case event == Receive || event == Accept:
		return s, Actions{}, s.IsOwned()
	default:
		return s, Actions{}, event == FinishFlush || event == Outvote
	}
}
