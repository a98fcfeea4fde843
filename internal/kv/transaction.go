package kv

import (
	"context"
	"fmt"
	"math/rand/v2"
)

// Transaction builds a CommitRequest whose read set holds everything read
// through it. Reads do not see its own writes. It is not safe for concurrent use.
type Transaction struct {
	Store   Store
	At      ReadVersion
	Request CommitRequest
	// snapshot serves the reads in ReadTransaction, and is otherwise nil.
	snapshot *Snapshot
}

// NewTransaction starts a transaction that reads store at the given version.
func NewTransaction(store Store, at ReadVersion) *Transaction {
	return &Transaction{Store: store, At: at, Request: CommitRequest{ReadVersion: at.Version}}
}

// Get reads keys and adds them to the read set.
func (t *Transaction) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	if t.snapshot != nil {
		defer t.adoptSnapshotVersion()
		return t.snapshot.Get(ctx, keys)
	}
	t.Request.ReadKeys = append(t.Request.ReadKeys, keys...)
	return t.Store.Get(ctx, t.At.Version, keys)
}

// GetRange scans a range and adds the scanned part of it to the read set.
func (t *Transaction) GetRange(ctx context.Context, read RangeRead) (RangeResult, error) {
	results, err := t.getRanges(ctx, []RangeRead{read})
	if err != nil {
		return RangeResult{}, err
	}
	result, scanned := results[0], read.Range
	if result.More {
		if last := result.Rows[len(result.Rows)-1].Key; read.Reverse {
			scanned.Begin = last
		} else {
			scanned.End = KeyAfter(last)
		}
	}
	t.Request.ReadRanges = append(t.Request.ReadRanges, scanned)
	return result, nil
}

// Write appends mutations to the request.
func (t *Transaction) Write(mutations ...Mutation) {
	t.Request.Mutations = append(t.Request.Mutations, mutations...)
}

// ReservationThreshold is the abort count from which a retry loop should set
// CommitRequest.ReservationID.
const ReservationThreshold = 3

// RunTransaction calls body at a fresh read version and commits what it wrote,
// repeating both after an abort, so body may run several times. It does not
// retry ErrUnknownOutcome. A body that writes nothing commits nothing.
func RunTransaction(ctx context.Context, store Store, priority Priority, body func(*Transaction) error) error {
	var reservationID uint64
	for abortCount := 0; ctx.Err() == nil; abortCount++ {
		if abortCount == ReservationThreshold {
			reservationID = rand.Uint64()
		}
		at, err := store.GetReadVersion(ctx)
		if err != nil {
			return err
		}
		transaction := NewTransaction(store, at)
		request := &transaction.Request
		request.Priority, request.ReservationID = priority, reservationID
		err = body(transaction)
		if err == nil && (len(request.Mutations)+len(request.WriteKeys) > 0 || request.ChangesMetadata) {
			_, err = store.Commit(ctx, request)
		}
		if !IsAborted(err) {
			return err
		}
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
}

// ReadTransaction is RunTransaction for a body that writes nothing, and saves the round trip for
// the read version. As in a Snapshot, At may be stale until the first Get or GetRange.
func ReadTransaction(ctx context.Context, store Store, body func(*Transaction) error) error {
	return ReadSnapshot(ctx, store, func(snapshot *Snapshot) error {
		return body(&Transaction{Store: store, At: snapshot.At, snapshot: snapshot})
	})
}

func (t *Transaction) getRanges(ctx context.Context, reads []RangeRead) ([]RangeResult, error) {
	if t.snapshot != nil {
		defer t.adoptSnapshotVersion()
		return t.snapshot.GetRanges(ctx, reads)
	}
	return t.Store.GetRanges(ctx, t.At.Version, reads)
}

func (t *Transaction) adoptSnapshotVersion() { t.At = t.snapshot.At }
