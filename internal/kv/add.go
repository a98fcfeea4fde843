package kv

import (
	"errors"
	"fmt"
)

// Limits of CommitRequest.Adds.
const (
	MaxAddCount = 8192
	// MaxCounterMagnitude bounds every field of a Counter, so that no sum overflows.
	MaxCounterMagnitude = 1 << 61
)

// Add describes a transaction's use of one key that it has read, so that transactions
// which only add to the counters in a value do not conflict. The transaction must write
// that key if, and only if, a counter has a Delta other than 0.
//
// The read is valid if every write of the key after the read version had an Add of the
// same Shape, and every counter's current value is within its bounds. If there was such
// a write, the store appends a correction (see AppendCorrection) to the value of each
// mutation whose AddNumber names this Add.
type Add struct {
	// ReadIndex is the key's index in CommitRequest.ReadKeys.
	ReadIndex int
	// Shape identifies the counters and the other parts of the value that the Add replaces.
	Shape    []byte
	Counters []Counter
	// Constants encodes the new content of those other parts.
	Constants []byte

	// Correction is an output. A commit that succeeds sets it to the correction, or to
	// nil if there is none or the Add is not a write.
	Correction []byte
}

// Counter is one number of an Add.
type Counter struct {
	// Value is the number at the read version.
	Value, Delta int64
	// Min and Max bound the number before Delta is added.
	Min, Max int64
}

// IsWrite reports whether a changes its key. Otherwise it only tests the bounds.
func (a *Add) IsWrite() bool {
	for _, counter := range a.Counters {
		if counter.Delta != 0 {
			return true
		}
	}
	return false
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
		for _, c := range add.Counters {
			if max(c.Value, c.Delta, c.Min, c.Max) > MaxCounterMagnitude || min(c.Value, c.Delta, c.Min, c.Max) < -MaxCounterMagnitude {
				return fmt.Errorf("add %d: counter %+v exceeds MaxCounterMagnitude", i, c)
			}
		}
	}
	for i := range r.Mutations {
		if int(r.Mutations[i].AddNumber) > len(r.Adds) {
			return errors.New("a mutation's AddNumber exceeds the add count")
		}
	}
	return nil
}
