package kv

import (
	"errors"
	"fmt"
)

// Errors after which nothing was written.
var (
	// ErrConflict matches every *ConflictError. Running again is safe.
	ErrConflict = errors.New("kv: conflict")

	// ErrVersionTooOld means that the version of a read or commit has left the
	// store's history, by age or by a failover. Run again at a new version.
	ErrVersionTooOld = errors.New("kv: read version too old")

	// ErrOverloaded means that admission control refused the call.
	ErrOverloaded = errors.New("kv: store overloaded")

	// ErrUnavailable means that the store did not answer before the context ended.
	ErrUnavailable = errors.New("kv: store unavailable")

	// ErrInvalidRequest means that the request breaks a limit of the contract.
	ErrInvalidRequest = errors.New("kv: invalid request")
)

// ErrUnknownOutcome means that the commit may have happened, or may yet. Run
// again only if the transaction reads a key that it also writes.
var ErrUnknownOutcome = errors.New("kv: commit outcome unknown")

// ConflictError reports an aborted commit.
type ConflictError struct {
	// Keys holds the conflicting members of CommitRequest.ReadKeys, and the
	// Begin key of each conflicting member of ReadRanges. It may be incomplete.
	Keys [][]byte
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("kv: conflict on %d keys", len(e.Keys))
}

// Is makes e match ErrConflict.
func (e *ConflictError) Is(target error) bool { return target == ErrConflict }

// IsAborted reports whether err means that an attempt wrote nothing and should
// run again at a newer version.
func IsAborted(err error) bool {
	return errors.Is(err, ErrConflict) || errors.Is(err, ErrVersionTooOld)
}
