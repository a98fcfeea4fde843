package kv

import (
	"errors"
	"fmt"
)

// Limits of CommitRequest.Adds.
const (
	MaxAddCount = 8192
	// MaxCounterMagnitude bounds every number of a Counter, so that no sum overflows.
	MaxCounterMagnitude = 1 << 61
	// MaxPathSize bounds Field.Path, and MaxFieldsSize bounds Add.Fields.
	MaxPathSize, MaxFieldsSize = 255, 32 << 10
	// MaxCarriedSize bounds the bytes of the fields that a key's last Add did not write, and that a store
	// remembers for it. So it bounds what a correction has beyond the fields of one Add.
	MaxCarriedSize = 1 << 10
)

// Add describes a transaction's use of one key that it has read, field by field, so that transactions
// which use different fields of a value, or only add to its counters, do not conflict. The transaction must
// write that key if, and only if, IsWrite is true.
//
// The read is valid if every write of the key after the read version had an Add, and:
//   - none of them wrote a field whose path is a proper prefix or extension of one in Fields;
//   - none of them wrote a field with FieldIsRead;
//   - no counter of Fields was last written as a constant, and each is within its bounds;
//   - every FieldHasExclusion holds.
//
// If there was such a write, the store appends a correction (see FieldCorrection) to the value of each
// mutation whose AddNumber names this Add. A store may abort a transaction whose correction would need a field
// that it has forgotten: one beyond MaxCarriedSize, or one whose path overlaps that of a later Add.
type Add struct {
	// ReadIndex is the key's index in CommitRequest.ReadKeys.
	ReadIndex int
	// Fields is not empty. Its paths ascend, and none is a prefix of another.
	Fields Fields
	// Shape is a number of the caller's choice. With RequiresShape, the read is valid
	// only if every write of the key after the read version had the same Shape.
	Shape         uint64
	RequiresShape bool

	// Correction is an output. A commit that succeeds sets it to the correction, or to
	// nil if there is none or the Add is not a write.
	Correction []byte
}

// IsWrite reports whether a changes its key. Otherwise it only tests the fields.
func (a *Add) IsWrite() bool {
	var field Field
	for rest := a.Fields; len(rest) > 0; {
		rest = rest.DecodeNext(&field)
		if field.IsWrite() {
			return true
		}
	}
	return false
}

// CoversWholeValue reports whether a has the empty path, and so conflicts with every Add that has another.
func (a *Add) CoversWholeValue() bool {
	var first Field
	a.Fields.DecodeNext(&first)
	return len(first.Path) == 0
}

func (r *CommitRequest) validateAdds() error {
	if len(r.Adds) > MaxAddCount {
		return fmt.Errorf("add count %d exceeds %d", len(r.Adds), MaxAddCount)
	}
	previousIndex := -1
	for i := range r.Adds {
		add := &r.Adds[i]
		if add.ReadIndex <= previousIndex || add.ReadIndex >= len(r.ReadKeys) {
			return fmt.Errorf("add %d: ReadIndex %d is not ascending, or not below the %d read keys", i, add.ReadIndex, len(r.ReadKeys))
		}
		previousIndex = add.ReadIndex
		if err := validateFields(add.Fields); err != nil {
			return fmt.Errorf("add %d: %w", i, err)
		}
	}
	for i := range r.Mutations {
		if int(r.Mutations[i].AddNumber) > len(r.Adds) {
			return errors.New("a mutation's AddNumber exceeds the add count")
		}
	}
	return nil
}

func validateFields(fields Fields) error {
	if !fields.IsWellFormed() {
		return fmt.Errorf("its %d bytes of Fields are empty, malformed or above MaxFieldsSize", len(fields))
	}
	var field Field
	for rest := fields; len(rest) > 0; {
		previousPath, isFirst := field.Path, len(rest) == len(fields)
		rest = rest.DecodeNext(&field)
		if order, overlaps := ComparePaths(previousPath, field.Path); !isFirst && (order >= 0 || overlaps) {
			return fmt.Errorf("path %x follows %x, but is not above it or extends it", field.Path, previousPath)
		}
		c := field.Counter
		if max(c.Value, c.Delta, c.Min, c.Max) > MaxCounterMagnitude || min(c.Value, c.Delta, c.Min, c.Max) < -MaxCounterMagnitude {
			return fmt.Errorf("counter %+v exceeds MaxCounterMagnitude", c)
		}
	}
	return nil
}
