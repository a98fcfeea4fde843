package kv

import "context"

// Adder is an optional Store interface that changes speed, never results. It lets
// transactions that only add to the counters in a value commit without conflicts.
// An Adder also applies CommitRequest.ReservationID, oldest reservation first.
// Its ConflictError names a key only if a committed transaction wrote that key after
// the read version, or a request with a ReservationID read it. It may compare keys by
// a randomly seeded hash of at least 64 bits.
type Adder interface {
	// CommitWithAdds is Store.Commit with up to 255 adds, in ascending order of ReadIndex.
	CommitWithAdds(ctx context.Context, request *CommitRequest, adds []Add) (Versionstamp, error)
}

// Add describes a transaction's use of one key that it has read. The transaction
// must write that key if, and only if, a counter has a Delta other than 0.
//
// If the key was written after the read version, the read is still valid when
// each of those writes had an Add of the same Shape, and every counter's current
// value is within its bounds. The store then appends a correction to the value of
// each mutation whose AddNumber names this Add:
//
//	correction = varint(current value - Counter.Value)*, Constants of the last write
type Add struct {
	// ReadIndex is the key's index in CommitRequest.ReadKeys.
	ReadIndex int
	// Shape identifies the counters and the other parts of the value that the Add replaces.
	Shape    []byte
	Counters []Counter
	// Constants encodes the new content of those other parts.
	Constants []byte
}

// Counter is one number of an Add. No field's magnitude may exceed 1<<61.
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
