package write

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// This file turns the paths that an action uses into the fields of a kv.Add.

// maxFieldBytes bounds the paths and constants of one add, and so what it puts in an order record.
const maxFieldBytes int = 512

// maxExclusionBytes keeps an add within kv.MaxFieldsSize. In a merged add, an exclusion is the
// constant of the first call that set the field, so maxFieldBytes does not bound it.
const maxExclusionBytes int = 8 * maxFieldBytes

// noAttributePath is that of no attribute. A field with it only requires that every write was an update's add.
var noAttributePath []byte = record.AppendPath(nil, record.MaxAddAttributes, nil)

// fieldSet is in ascending order of path, and no path is a prefix of another.
type fieldSet []kv.Field

// findOrInsert returns the field with path, which has no flags if it is new, or nil if path overlaps another.
func (s *fieldSet) findOrInsert(path []byte) *kv.Field {
	index := len(*s)
	for ; index > 0; index-- {
		order, overlaps := kv.ComparePaths((*s)[index-1].Path, path)
		if overlaps {
			return nil
		} else if order == 0 {
			return &(*s)[index-1]
		} else if order < 0 {
			break
		}
	}
	*s = slices.Insert(*s, index, kv.Field{Path: path})
	return &(*s)[index]
}

func (s fieldSet) isWithinLimits() bool {
	byteCount, exclusionBytes := 0, 0
	for i := range s {
		if len(s[i].Path) > kv.MaxPathSize {
			return false
		}
		byteCount += len(s[i].Path) + len(s[i].Constant) // An exclusion is not stored.
		exclusionBytes += len(s[i].Excluded)
	}
	return byteCount <= maxFieldBytes && exclusionBytes <= maxExclusionBytes
}

func (s fieldSet) isWrite() bool {
	return slices.ContainsFunc(s, func(field kv.Field) bool { return field.IsWrite() })
}

// isCommutative reports whether no written field depends on its exact value.
func (s fieldSet) isCommutative() bool {
	for i := range s {
		field := &s[i]
		if field.IsWrite() && (field.Has(kv.FieldIsRead) || (field.Has(kv.FieldIsCounter) && field.Counter.Min == field.Counter.Max)) {
			return false
		}
	}
	return true
}

// removeWrites leaves only the tests of the fields. If readsConstants, a field that was set is read instead.
func (s fieldSet) removeWrites(readsConstants bool) {
	for i := range s {
		field := &s[i]
		if readsConstants && field.Has(kv.FieldIsSet) {
			field.Flags |= kv.FieldIsRead
		}
		field.Flags &^= kv.FieldIsSet
		field.Counter.Delta, field.Constant = 0, nil
	}
}

func (s fieldSet) appendEncoded(dst kv.Fields) kv.Fields {
	for i := range s {
		dst = dst.Append(&s[i])
	}
	return dst
}

// appendSetFields appends to record.Add.SetFields.
func (s fieldSet) appendSetFields(dst []byte, isInOldImage bool) []byte {
	for i := range s {
		if s[i].Has(kv.FieldIsSet) {
			dst = record.AppendSetField(dst, s[i].Path, isInOldImage)
		}
	}
	return dst
}

// fieldUse is how some adds have used one field.
type fieldUse struct{ isRead, isSet, isTested, isAdded bool }

// fieldUses holds those of a group's calls, by a hash of the item and the path.
type fieldUses map[uint64]fieldUse

// fieldMask has one bit, chosen by a hash, for each of some fields of one item.
type fieldMask uint64

// maxCarriedBitCount is the number of bits that 42 fields set on average. kv.MaxCarriedSize holds about as many counters.
const maxCarriedBitCount int = 31

// recordFields reports whether the adds of an item so far, with that of fields, would conflict if they were concurrent.
func (u fieldUses) recordFields(state *itemState, fields fieldSet) (hasConflict bool) {
	var written fieldMask
	for i := range fields {
		field := &fields[i]
		hash := xxh3.HashSeed(field.Path, state.KeyHash)
		if field.IsWrite() {
			written |= 1 << (hash % 64)
		}
		use := u[hash]
		use.isRead = use.isRead || field.Has(kv.FieldIsRead)
		use.isSet = use.isSet || field.Has(kv.FieldIsSet)
		use.isTested = use.isTested || field.Has(kv.FieldIsCounter)
		use.isAdded = use.isAdded || field.Counter.Delta != 0
		u[hash] = use
		hasConflict = hasConflict || (use.isRead && (use.isSet || use.isAdded)) || (use.isTested && use.isSet)
	}
	if written != 0 {
		state.writtenFields, state.skippedFields = state.writtenFields|written, state.skippedFields|^written
	}
	return hasConflict
}

// fieldBuilder builds the fields of an action that takes an item from old to updated.
type fieldBuilder struct {
	arena        *keys.Arena
	old, updated item.Item
	// hasFailed means that updated will not be stored.
	hasFailed bool
	fields    fieldSet
	// hasDelta is true once a counter changes. changedPath is that of the last constant that does, or nil.
	hasDelta    bool
	changedPath []byte
}

// addAction returns false if fields cannot express the action, or would be too large.
func (b *fieldBuilder) addAction(action *Action) (ok bool) {
	updateAccesses, _ := action.Update.ListAccesses()
	conditionAccesses, _ := action.Condition.ListAccesses()
	for _, accesses := range [...][]expr.Access{updateAccesses, conditionAccesses} {
		for i := range accesses {
			if !b.addAccess(&accesses[i], action.Condition) {
				return false
			}
		}
	}
	if len(b.fields) == 0 {
		b.fields = append(b.fields, kv.Field{Path: noAttributePath})
	}
	return b.fields.isWithinLimits()
}

// requireChange makes the add conflict unless it changes the item, since it writes a stream record.
// It returns false if the action changes nothing in the item that it read.
func (b *fieldBuilder) requireChange() (isChange bool) {
	if !b.hasDelta && b.changedPath != nil {
		field := b.fields.findOrInsert(b.changedPath)
		field.Flags, field.Excluded = field.Flags|kv.FieldHasExclusion, field.Constant
	}
	return b.hasDelta || b.changedPath != nil
}

// addAccess must get the accesses of the update before those of condition.
func (b *fieldBuilder) addAccess(access *expr.Access, condition *expr.Condition) (ok bool) {
	attributeIndex, entryNames := b.old.Index(access.Names[0]), access.Names[1:]
	testsPresence := access.Kind == expr.AccessExists || access.Kind == expr.AccessKeep
	if attributeIndex < 0 || (testsPresence && len(entryNames) == 0) {
		return true // No add creates or removes an attribute.
	}
	if testsPresence {
		// Only a constant that replaces a map above the entry can. No expression names the entry "".
		entryNames = append(slices.Clone(entryNames[:len(entryNames)-1]), "")
	}
	field := b.fields.findOrInsert(b.arena.Retain(record.AppendPath(b.arena.Reserve(0), attributeIndex, entryNames)))
	if field == nil {
		return false
	}
	switch oldValue := access.GetValue(b.old); access.Kind {
	case expr.AccessAdd:
		value, isOldValid := convertCounter(oldValue)
		newValue, isNewValid := access.GetValue(b.updated).ToFixedPoint()
		field.Flags |= kv.FieldIsCounter
		field.Counter = kv.Counter{Value: value, Delta: newValue - value, Min: -item.MaxFixedPoint, Max: item.MaxFixedPoint}
		b.hasDelta = b.hasDelta || newValue != value
		return isOldValid && isNewValid && (b.hasFailed || max(newValue, -newValue) <= item.MaxFixedPoint)
	case expr.AccessSet:
		newValue := access.GetValue(b.updated)
		if newValue.EncodedSize() > maxFieldBytes {
			return false
		}
		field.Flags, field.Constant = field.Flags|kv.FieldIsSet, b.arena.Retain(item.AppendValue(b.arena.Reserve(0), newValue))
		if newValue != oldValue {
			b.changedPath = field.Path
		}
	case expr.AccessCompare:
		if !narrowBounds(field, oldValue, access, condition) {
			field.Flags |= kv.FieldIsRead
		}
	case expr.AccessRead:
		field.Flags |= kv.FieldIsRead
	}
	return true
}

func convertCounter(number item.Value) (value int64, ok bool) {
	value, ok = number.ToFixedPoint()
	return value, ok && max(value, -value) <= item.MaxFixedPoint
}

// narrowBounds makes field a counter within whose bounds a comparison keeps its result, if that is possible.
func narrowBounds(field *kv.Field, oldValue item.Value, access *expr.Access, condition *expr.Condition) (ok bool) {
	value, ok := convertCounter(oldValue)
	if !ok || field.Has(kv.FieldIsSet) {
		return false
	}
	low, high, ok := condition.FindBounds(access, value)
	switch counter := &field.Counter; {
	case !ok:
	case field.Has(kv.FieldIsCounter):
		counter.Min, counter.Max = max(counter.Min, low), min(counter.Max, high)
	default:
		field.Flags, *counter = field.Flags|kv.FieldIsCounter, kv.Counter{Value: value, Min: low, Max: high}
	}
	return ok
}
