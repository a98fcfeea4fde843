package write

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file merges the adds of a group's calls on one item into one kv.Add. The group then neither
// conflicts with outside adds of that item nor aborts them, so the item needs no queue.
//
// The merged add has the sum of the deltas, the last constants, and the bounds within which every
// call keeps its result. The store's offsets apply to the values of every call. Its constants
// apply only to the old image of the first write, since the others replace the group's own.
//
// Invariant: an item can fall back to an exclusive write at any point of the evaluation. It was evaluated
// on the stored head either way, and a trailer with no correction changes nothing.

// A group has at most one add for each action, and fewer than 2*maxGroupWeight actions.
const _ uint = kv.MaxAddCount - 2*maxGroupWeight

// maxAddConflictCount is how many of a call's adds conflict before all its items are exclusive, and so can
// be reserved. A call with many items may otherwise lose on another of them each time.
const maxAddConflictCount int = 12

// mergedAdd is an item's part in the adds of a group.
type mergedAdd struct {
	// number is the AddNumber of the item's mutations until setAdds.
	number uint16
	// add has no Counters before the first call.
	add kv.Add
	// isCanceled is true once the item has fallen back to an exclusive write.
	isCanceled bool
}

// isMerged reports whether the group submits the item's uses so far as one add.
func (s *itemState) isMerged() bool { return s.merged != nil && !s.merged.isCanceled }

func (s *itemState) cancelMerge() {
	if s.merged != nil {
		s.merged.isCanceled = true
	}
}

// cancelMerges follows an evaluation whose changes the group does not apply.
func (c *attemptCall) cancelMerges() {
	for _, state := range c.states {
		state.cancelMerge()
	}
}

// planMergedAdds precedes the evaluation of a group.
func (a *attempt) planMergedAdds() {
	if a.dependencies == nil {
		return
	}
	adds := make([]mergedAdd, 0, len(a.dependencies.additiveItems))
	for i := range a.states {
		// Of two items with one hash, only the first is merged.
		state := &a.states[i]
		_, isAdditive := a.dependencies.additiveItems[state.KeyHash]
		if isAdditive && a.statesByHash[state.KeyHash] == state {
			adds = append(adds, mergedAdd{number: uint16(len(adds) + 1)})
			state.merged = &adds[len(adds)-1]
		}
	}
}

// mergeAdd adds one call's add, with the trailer's shape and names, to the group's add of the item.
func (s *itemState) mergeAdd(add kv.Add, shape []byte, names []string) {
	sum := &s.merged.add
	switch {
	case sum.Counters == nil:
		*sum = add
	case !bytes.Equal(sum.Shape, add.Shape):
		s.cancelMerge()
		return
	default:
		for i, counter := range add.Counters {
			total := &sum.Counters[i]
			total.Min, total.Max = max(total.Min, counter.Min-total.Delta), min(total.Max, counter.Max-total.Delta)
			total.Delta += counter.Delta
		}
		if add.IsWrite() {
			sum.Constants = add.Constants
		}
	}
	s.add = record.Add{Number: s.merged.number, Shape: shape, Names: names}
	if s.headIndex >= 0 {
		s.add = s.add.OmitConstants()
	}
}

// finishMerge follows the evaluation. The store takes an add whose deltas sum to 0 for a read.
func (s *itemState) finishMerge() {
	if !s.isMerged() {
		return
	}
	if add := &s.merged.add; s.readIndex < 0 || add.Counters == nil || add.IsWrite() != (s.headIndex >= 0) {
		s.cancelMerge()
	}
}

// setAdds puts the links and the merged adds in the commit in the store's order, and renumbers what refers to them.
func (a *attempt) setAdds(links []kv.Add) {
	adds := links
	for i := range a.states {
		if state := &a.states[i]; state.isMerged() {
			adds = append(adds, state.merged.add)
		}
	}
	compareIndexes := func(x, y kv.Add) int { return cmp.Compare(x.ReadIndex, y.ReadIndex) }
	slices.SortFunc(adds, compareIndexes)
	a.commit.Adds = adds
	a.writer.metrics.adds.Add(float64(len(adds) - len(links)))
	newNumbers := make([]uint16, 1+len(a.dependencies.additiveItems))
	for i := range a.states {
		if state := &a.states[i]; state.isMerged() {
			index, _ := slices.BinarySearchFunc(adds, state.merged.add, compareIndexes)
			newNumbers[state.merged.number] = uint16(index + 1)
		}
	}
	for i := range a.commit.Mutations {
		a.commit.Mutations[i].AddNumber = newNumbers[a.commit.Mutations[i].AddNumber]
	}
	for i := range a.calls {
		a.calls[i].resultAddNumber = newNumbers[a.calls[i].resultAddNumber]
	}
}

// recordUncontendedItems follows a commit that succeeded.
func (c *attemptCall) recordUncontendedItems() {
	for i, state := range c.states {
		if state.isMerged() || (c.member != nil && c.isCheck(i) && state.headIndex < 0 && !state.isBusy) {
			c.uncontendedHashes = append(c.uncontendedHashes, state.KeyHash)
		}
	}
}

// countAddConflicts follows the abort of the call's group.
func (c *attemptCall) countAddConflicts() {
	for _, state := range c.states {
		if state.hasAddConflict {
			c.member.addConflictCount++
		}
	}
	if c.member.addConflictCount >= maxAddConflictCount {
		c.refusedAddHashes = c.listKeyHashes()
	}
}
