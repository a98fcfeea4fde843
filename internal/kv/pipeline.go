package kv

import "context"

// Pipeliner is an optional Store interface that changes speed, never results. It
// lets a transaction read the writes of commits that are still in flight.
type Pipeliner interface {
	// StartCommit begins a Store.Commit and does not block. After an error,
	// nothing was written. Otherwise the caller must call Wait exactly once.
	//
	// The store tries to order the commit after previous, which may be nil.
	// dependencies must be in ascending order of ReadIndex. Every PendingCommit
	// must come from the same Pipeliner.
	StartCommit(request *CommitRequest, previous PendingCommit, dependencies []Dependency) (PendingCommit, error)
}

// PendingCommit is a commit that Pipeliner.StartCommit has begun.
type PendingCommit interface {
	// Wait returns the outcome, as Store.Commit does.
	Wait(ctx context.Context) (Versionstamp, error)
}

// Dependency replaces the validation of CommitRequest.ReadKeys[ReadIndex]: the
// read conflicts unless Writer has committed and is the last to have written that key.
type Dependency struct {
	ReadIndex int
	Writer    PendingCommit
}
