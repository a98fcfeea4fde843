// Package kv is the contract between the table layer and an ordered, strictly
// serializable key-value store.
//
// Reads are snapshot reads at a version. A commit succeeds only if no key in
// its read set was written after its read version. Transaction records reads
// and writes in the conflict sets by default; a caller opts out by reading
// through the Store, or with Mutation.WithoutConflict.
//
// A Store is safe for concurrent use. Slices that it returns are read-only and
// stay valid indefinitely. Slices passed to it must not be modified afterwards,
// because a call can outlive its context. Keys must be non-empty and below MaxKey.
package kv

import (
	"context"
	"encoding/binary"
	"time"
)

// Limits that every Store enforces. They equal FoundationDB's.
const (
	MaxKeySize          = 10_000
	MaxValueSize        = 100_000
	MaxTransactionSize  = 10_000_000
	TransactionLifetime = 5 * time.Second
)

// Version orders commits. Callers must not derive time from it, and may read
// only at a version that came from a ReadVersion.
type Version uint64

// ReadVersion identifies a snapshot of the whole store.
type ReadVersion struct {
	Version Version
	// MetadataVersion is the commit version of the last transaction at or
	// before Version that set ChangesMetadata, or 0.
	MetadataVersion Version
	// WallTime is the calendar time of Version. It may jump forward. On the built-in store it
	// increases with Version, except at a ClockReset. On FoundationDB it may also step back.
	WallTime time.Time
	// WallTimeLag is 0 unless the Store cannot rule out that its clock is fast. WallTime is then
	// only a lower bound, which clients may disagree on, and WallTime plus WallTimeLag is the clock.
	WallTimeLag time.Duration
	// Lead says how far WallTime may be ahead of real time. Nothing irreversible may rest on WallTime alone.
	Lead WallTimeLead
	// StoreTime is a persistent elapsed time. It never decreases as Version
	// increases, and may stall. Between any two versions it gains at most one
	// second on real time.
	StoreTime time.Duration
}

// Store is an ordered, strictly serializable key-value store.
//
// Every method absorbs short failovers until ctx ends, then returns
// ErrUnavailable (or, from Commit, possibly ErrUnknownOutcome). Any method may
// return ErrOverloaded.
type Store interface {
	// GetReadVersion returns a version that includes every commit acknowledged
	// to any client before the call began.
	GetReadVersion(ctx context.Context) (ReadVersion, error)

	// GetRecentReadVersion returns a possibly stale version, usually without
	// I/O. It includes every commit acknowledged through this Store, and every
	// write that caused a ConflictError from it. Nothing read at this version
	// may be shown to a user until a commit has validated it, unless it is immutable.
	GetRecentReadVersion(ctx context.Context) (ReadVersion, error)

	// Get returns the value of each key at version: nil if the key is absent,
	// non-nil (even when empty) if it is present.
	Get(ctx context.Context, version Version, keys [][]byte) ([][]byte, error)

	// GetRanges returns one result for each of reads, all at version.
	GetRanges(ctx context.Context, version Version, reads []RangeRead) ([]RangeResult, error)

	// EstimateSize returns about the stored bytes of keyRange. It may be off by some tens of kilobytes,
	// lack the writes of the last minutes, and include deleted rows.
	EstimateSize(ctx context.Context, keyRange Range) (int64, error)

	// Commit validates the read set and applies the mutations atomically, in
	// order. A request with no mutations is still validated. An error that
	// matches ErrUnknownOutcome means that the commit may have happened or may
	// yet; every other error means that it never will.
	Commit(ctx context.Context, request *CommitRequest) (Versionstamp, error)

	// ListClockResets returns the resets up to version, which is a read version, oldest first.
	ListClockResets(ctx context.Context, version Version) ([]ClockReset, error)

	// ListIncarnations returns the incarnations that started up to version, which is a read version, oldest first.
	ListIncarnations(ctx context.Context, version Version) ([]Incarnation, error)

	// ListRestarts returns the last restarts up to version, which is a read version, oldest first.
	ListRestarts(ctx context.Context, version Version) ([]Restart, error)

	// GetCapabilities returns the same value on every call, and does no I/O.
	GetCapabilities() Capabilities
}

// VersionstampSize is the length of a Versionstamp in bytes.
const VersionstampSize = 10

// Versionstamp is a commit version and a position in that version's batch,
// both big-endian. It is unique per transaction and sorts in commit order.
type Versionstamp [VersionstampSize]byte

// NewVersionstamp returns the stamp of the transaction at position in version.
func NewVersionstamp(version Version, position uint16) Versionstamp {
	var stamp Versionstamp
	binary.BigEndian.PutUint64(stamp[:], uint64(version))
	binary.BigEndian.PutUint16(stamp[8:], position)
	return stamp
}

// Version returns the commit version in s.
func (s Versionstamp) Version() Version {
	return Version(binary.BigEndian.Uint64(s[:]))
}
