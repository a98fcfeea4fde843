package kv

import (
	"bytes"
	"errors"
	"fmt"
)

// MutationKind selects what a Mutation does. The values are stored on disk.
type MutationKind uint8

// The mutation kinds.
// Stored format: the values are in the commit log.
const (
	KindSet                  MutationKind = 0
	KindClear                MutationKind = 1
	KindClearRange           MutationKind = 2
	KindSetVersionstampedKey MutationKind = 3
	KindIngest               MutationKind = 4
)

// Mutation is one write.
type Mutation struct {
	Key []byte
	// Value is the new value, the exclusive end key of KindClearRange, or as Ingest describes.
	Value []byte
	Kind  MutationKind
	// SkipConflict keeps the write out of the write conflict set.
	SkipConflict bool
	// StampOffset is the index in Key of the bytes that the versionstamp replaces.
	StampOffset uint16
	// AddNumber is 1 plus the index of the Add whose correction is appended to Value, or 0.
	AddNumber uint16
}

// Set returns a mutation that stores value under key.
func Set(key, value []byte) Mutation {
	return Mutation{Kind: KindSet, Key: key, Value: value}
}

// Clear returns a mutation that deletes key.
func Clear(key []byte) Mutation {
	return Mutation{Kind: KindClear, Key: key}
}

// ClearRange returns a mutation that deletes every key in r.
func ClearRange(r Range) Mutation {
	return Mutation{Kind: KindClearRange, Key: r.Begin, Value: r.End}
}

// SetVersionstampedKey returns a mutation that stores value under key, with
// key[offset:offset+VersionstampSize] replaced by the commit's versionstamp.
// The write may conflict with any read under key[:offset], even after
// WithoutConflict: FoundationDB always adds a write conflict on a stamped key.
// Opting out only permits a Store to omit that conflict.
func SetVersionstampedKey(key []byte, offset int, value []byte) Mutation {
	return Mutation{Kind: KindSetVersionstampedKey, Key: key, Value: value, StampOffset: uint16(offset)}
}

// WithoutConflict returns m excluded from the write conflict set.
func (m Mutation) WithoutConflict() Mutation {
	m.SkipConflict = true
	return m
}

// entryOverhead bounds the bytes that a Store adds to each mutation and each
// conflict range when it checks MaxTransactionSize. FoundationDB 7.3 adds 24 to a
// range, and 44 to a mutation besides a versionstamp's offset of 4.
const entryOverhead = 48

// ConflictKeySize returns what one key of a conflict set adds to
// CommitRequest.Size. FoundationDB counts it as the range [key, key+"\x00").
func ConflictKeySize(key []byte) int {
	return 2*len(key) + 1 + entryOverhead
}

// Size returns what m adds to CommitRequest.Size.
func (m Mutation) Size() int {
	size := len(m.Key) + len(m.Value) + entryOverhead
	switch {
	case m.SkipConflict:
		return size
	case m.Kind == KindClearRange:
		return 2 * size
	case m.Kind == KindIngest:
		return 2*size - len(m.GetFile())
	default:
		return size + ConflictKeySize(m.Key)
	}
}

// Priority tells admission control what to refuse first.
type Priority uint8

const (
	// PriorityDefault is for a user's call.
	PriorityDefault Priority = iota
	// PriorityBackground is refused before PriorityDefault under load.
	PriorityBackground
	// PriorityCleanup is for small transactions that free space or keep
	// leases. It is admitted under overload and when disks are full.
	PriorityCleanup
)

// CommitRequest is the input of Store.Commit.
type CommitRequest struct {
	// ReadVersion is the version at which the read set was read. It is
	// required even if the read set is empty: a request can commit only within
	// TransactionLifetime of it.
	ReadVersion Version
	ReadKeys    [][]byte
	ReadRanges  []Range
	// WriteKeys are write conflict keys in addition to those of Mutations.
	WriteKeys [][]byte
	Mutations []Mutation
	// ChangesMetadata advances ReadVersion.MetadataVersion.
	ChangesMetadata bool
	Priority        Priority
	// CallCount, if above 1, is the count of users' calls that share the request.
	// Admission control refuses first the requests with many bytes for each call.
	CallCount int
	// Adds, in ascending order of ReadIndex, needs Capabilities.Adds.
	Adds []Add
	// ReservationID, if not 0, is a random number that a retry loop keeps, as a hint
	// against starvation. A Store without Capabilities.Reservations ignores it.
	ReservationID uint64
	// IsReservation needs Capabilities.Reservations. The request then validates no read and
	// writes nothing. It reserves ReadKeys under ReservationID, and fails with a ConflictError
	// for those that an older reservation holds. The other keys are reserved all the same.
	IsReservation bool
	// OnQueued, unless nil, needs a ReservationID and must not block. A Store with Capabilities.OrderedSeries
	// calls it once during Commit, unless it refuses the request at once.
	OnQueued func()
}

// Size returns MeasureSize for a Store with PointClears.
func (r *CommitRequest) Size() int {
	size := 0
	for _, key := range r.ReadKeys {
		size += ConflictKeySize(key)
	}
	for _, key := range r.WriteKeys {
		size += ConflictKeySize(key)
	}
	for _, readRange := range r.ReadRanges {
		size += len(readRange.Begin) + len(readRange.End) + entryOverhead
	}
	for i := range r.Mutations {
		size += r.Mutations[i].Size()
	}
	return size
}

// MeasureSize returns the byte count that a Store with the offered capabilities compares with MaxTransactionSize.
func (r *CommitRequest) MeasureSize(offered Capabilities) int {
	size := r.Size()
	for i := 0; i < len(r.Mutations) && !offered.PointClears; i++ {
		if r.Mutations[i].Kind == KindClear {
			size += len(r.Mutations[i].Key)
		}
	}
	return size
}

// Validate returns an error that matches ErrInvalidRequest if r breaks a limit, or
// needs a capability that offered lacks.
func (r *CommitRequest) Validate(offered Capabilities) error {
	if len(r.Adds) > 0 && !offered.Adds {
		return fmt.Errorf("%w: the store does not offer adds", ErrInvalidRequest)
	}
	if err := errors.Join(r.validateAdds(), r.validateReservation(offered)); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	for i := range r.Mutations {
		if r.Mutations[i].Kind == KindIngest && offered.Ingester == nil {
			return fmt.Errorf("%w: the store does not offer ingestion", ErrInvalidRequest)
		}
		if err := r.Mutations[i].validate(); err != nil {
			return fmt.Errorf("%w: mutation %d: %w", ErrInvalidRequest, i, err)
		}
	}
	if size := r.MeasureSize(offered); size > MaxTransactionSize {
		return fmt.Errorf("%w: transaction size %d exceeds %d", ErrInvalidRequest, size, MaxTransactionSize)
	}
	return nil
}

func (m Mutation) validate() error {
	switch {
	case len(m.Key) == 0 && !m.IsRangeWrite():
		return errors.New("the key is empty")
	case len(m.Key) > MaxKeySize:
		return fmt.Errorf("key size %d exceeds %d", len(m.Key), MaxKeySize)
	case len(m.Value) > MaxValueSize && m.Kind != KindIngest:
		return fmt.Errorf("value size %d exceeds %d", len(m.Value), MaxValueSize)
	case bytes.Compare(m.Key, MaxKey) >= 0:
		return fmt.Errorf("key %x is not below MaxKey", m.Key)
	case m.Kind == KindClearRange && (bytes.Compare(m.Key, m.Value) > 0 || bytes.Compare(m.Value, MaxKey) > 0):
		return fmt.Errorf("range [%x, %x) is inverted or ends above MaxKey", m.Key, m.Value)
	case m.Kind == KindIngest && (m.GetSpan().IsEmpty() || bytes.Compare(m.GetSpan().End, MaxKey) > 0):
		return fmt.Errorf("the ingested span [%x, %x) is empty or ends above MaxKey", m.Key, m.GetSpan().End)
	case m.Kind == KindSetVersionstampedKey && int(m.StampOffset)+VersionstampSize > len(m.Key):
		return fmt.Errorf("versionstamp offset %d is outside the %d-byte key", m.StampOffset, len(m.Key))
	}
	return nil
}
