package write

import (
	"cmp"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file merges the adds of a group's calls on one item into one kv.Add. The group then neither
// conflicts with outside adds of that item nor aborts them, so the item needs no queue.
//
// The merged add has the sum of the deltas, the last constants, and the bounds within which every
// call keeps its result. The store's correction of a field applies to the images of every call,
// until one sets that field.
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
	// add has no fields before the first call.
	add plannedAdd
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
	a.fieldUses = fieldUses{}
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

// mergeAdd adds one call's add, which may change the attributes with names, to the group's add of the item.
func (a *attempt) mergeAdd(s *itemState, add *plannedAdd, names []string) {
	sum := &s.merged.add
	setFields := sum.fields.appendSetFields(a.arena.Reserve(0), true)
	setFields = a.arena.Retain(add.fields.appendSetFields(setFields, false)) // The first entry of a path counts.
	if add.fields.isWrite() {
		sum.requiresShape = sum.requiresShape || add.requiresShape
		if s.headIndex < 0 {
			sum.shape = add.shape
		} else if sum.shape != add.shape {
			sum.shape = noShape
		}
	}
	ok := sum.shape != noShape || !sum.requiresShape
	for i := 0; i < len(add.fields) && ok; i++ {
		total := sum.fields.findOrInsert(add.fields[i].Path)
		ok = total != nil && mergeField(total, &add.fields[i])
	}
	if !ok || !sum.fields.isWithinLimits() || !sum.fields.isCommutative() {
		s.cancelMerge()
		s.hasRefusedAdd = true
		return
	}
	s.add = record.Add{Number: s.merged.number, SetFields: setFields, Names: names}
}

// mergeField extends total, the earlier calls' use of a field, by that of the next call.
// It returns false if the field would be both a counter and a constant.
func mergeField(total, next *kv.Field) (ok bool) {
	if next.Has(kv.FieldIsSet) {
		total.Constant = next.Constant
	}
	if total.Has(kv.FieldIsSet) { // The call has tested the group's own constant.
		return next.Counter.Delta == 0
	}
	switch sum, counter := &total.Counter, next.Counter; {
	case !next.Has(kv.FieldIsCounter):
	case total.Has(kv.FieldIsCounter):
		sum.Min, sum.Max = max(sum.Min, counter.Min-sum.Delta), min(sum.Max, counter.Max-sum.Delta)
		sum.Delta += counter.Delta
	default:
		*sum = counter
	}
	total.Flags, total.Excluded = total.Flags|next.Flags, next.Excluded
	return !total.Has(kv.FieldIsSet) || !total.Has(kv.FieldIsCounter)
}

// finishMerge follows the evaluation. The store would take a write whose deltas sum to 0 for a read.
func (s *itemState) finishMerge() {
	if !s.isMerged() {
		return
	}
	fields := s.merged.add.fields
	if s.readIndex < 0 || fields == nil || fields.isWrite() != (s.headIndex >= 0) {
		s.cancelMerge()
	}
}

// setAdds puts the links and the merged adds in the commit in the store's order, and renumbers what refers to them.
func (a *attempt) setAdds(links []kv.Add) {
	adds := links
	for i := range a.states {
		if state := &a.states[i]; state.isMerged() {
			adds = append(adds, a.encodeAdd(state, &state.merged.add))
		}
	}
	compareIndexes := func(x, y kv.Add) int { return cmp.Compare(x.ReadIndex, y.ReadIndex) }
	slices.SortFunc(adds, compareIndexes)
	a.commit.Adds = adds
	a.writer.metrics.adds.Add(float64(len(adds) - len(links)))
	newNumbers := make([]uint16, 1+len(a.dependencies.additiveItems))
	for i := range a.states {
		if state := &a.states[i]; state.isMerged() {
			index, _ := slices.BinarySearchFunc(adds, kv.Add{ReadIndex: state.readIndex}, compareIndexes)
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
