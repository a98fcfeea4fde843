package kv

import "context"

// Capabilities lists what a Store offers beyond FoundationDB's contract. The zero value
// offers nothing. A caller can do without each, so they change its speed, never its results.
type Capabilities struct {
	// Adds means that the Store accepts CommitRequest.Adds.
	Adds bool
	// Reservations means that the Store applies CommitRequest.ReservationID. Once such
	// a request has conflicted on a key, other writers of that key abort, unless their
	// reservation is older, until a request with the same id commits or about 100 ms pass.
	// It also accepts CommitRequest.IsReservation. reservation.go has the further rules.
	Reservations bool
	// OrderedSeries means that the Store calls CommitRequest.OnQueued, and usually decides the
	// requests of one reservation series in the order of those calls.
	OrderedSeries bool
	// ExactConflictKeys means that a ConflictError names a key only if a committed
	// transaction wrote it after the read version, or a request with a ReservationID
	// read it. A caller may take that as proof of the write. The Store may compare keys
	// by a randomly seeded hash of at least 64 bits.
	ExactConflictKeys bool
	// PointClears means that the key of a KindClear counts once toward MaxTransactionSize.
	// FoundationDB counts it as the range [key, key+"\x00").
	PointClears bool

	// Each of these is nil unless it is offered.
	FreshReader FreshReader
	BulkReader  BulkReader
	Splitter    Splitter
	Ingester    Ingester
}

// FreshReader overlaps a read with the request for its version. Each method equals
// GetReadVersion and then a read at that version, but usually takes one round trip.
type FreshReader interface {
	GetFresh(ctx context.Context, keys [][]byte) ([][]byte, ReadVersion, error)
	GetFreshRanges(ctx context.Context, reads []RangeRead) ([]RangeResult, ReadVersion, error)
}

// BulkReader keeps large reads from delaying small ones.
type BulkReader interface {
	// GetLargeValues is Store.Get for values of several kilobytes each.
	GetLargeValues(ctx context.Context, version Version, keys [][]byte) ([][]byte, error)
}

// Splitter prepares key ranges for load.
type Splitter interface {
	// SplitAt requests a range boundary at each of keys, with the ranges that
	// start there spread over the storage nodes. It is idempotent.
	SplitAt(ctx context.Context, keys [][]byte) error
	// WaitUntilSpread returns once the ranges that SplitAt has started at keys are on their
	// nodes, or when ctx ends. Until then, a few nodes would receive all of their load.
	WaitUntilSpread(ctx context.Context, keys [][]byte)
}
