//go:build fdb

package fdb

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/fdb/inflight"
)

// Commit implements kv.Store. It ignores ReservationID.
func (s *Store) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	if err := request.Validate(s.GetCapabilities()); err != nil {
		return kv.Versionstamp{}, err
	}
	if request.Priority == kv.PriorityBackground {
		if _, err := runVersionRequest(ctx, s, s.batchVersionLimiter, awaitBatchAdmission); err != nil {
			return kv.Versionstamp{}, err
		}
	}
	reply, err := inflight.RunCommit(ctx, s.commitLimiter, commitOverheadBytes+request.Size(), func() (func() (commitReply, error), error) { return s.sendCommit(request) })
	if reply.hasConflict {
		err = &kv.ConflictError{Keys: selectConflictingKeys(request, reply.conflictingRanges)}
	}
	return reply.stamp, err
}

type commitReply struct {
	stamp             kv.Versionstamp
	hasConflict       bool
	conflictingRanges []kv.Range
}

// sendCommit copies request, which awaitReply does not use. Nothing cancels the commit, because
// the client library would keep it in its send queue.
func (s *Store) sendCommit(request *kv.CommitRequest) (awaitReply func() (commitReply, error), err error) {
	transaction, err := s.acquireTransaction()
	if err != nil {
		return nil, translateError(err, kv.ErrUnavailable)
	}
	err = transaction.Options().SetReadYourWritesDisable()
	if err == nil {
		err = s.addRequest(transaction, request)
	}
	if err != nil {
		s.releaseTransaction(transaction)
		return nil, translateError(err, kv.ErrUnavailable)
	}
	stampFuture := transaction.GetVersionstamp()
	commitFuture := transaction.Commit()
	return func() (commitReply, error) {
		defer s.releaseTransaction(transaction)
		var stamp foundationdb.Key
		err := commitFuture.Get()
		if getErrorCode(err) == codeNotCommitted {
			return commitReply{hasConflict: true, conflictingRanges: s.readConflictingRanges(transaction)}, nil
		}
		if err == nil {
			stamp, err = stampFuture.Get()
		}
		if err != nil {
			return commitReply{}, translateError(err, kv.ErrUnknownOutcome)
		}
		return commitReply{stamp: kv.Versionstamp(stamp)}, nil
	}, nil
}

// awaitBatchAdmission requests a read version only to wait for it: FoundationDB
// applies priorities to read versions, never to commits.
func awaitBatchAdmission(transaction foundationdb.Transaction) (version int64, err error) {
	if err := transaction.Options().SetPriorityBatch(); err != nil {
		return 0, err
	}
	return transaction.GetReadVersion().Get()
}

func (s *Store) addRequest(transaction foundationdb.Transaction, request *kv.CommitRequest) error {
	transaction.SetReadVersion(int64(request.ReadVersion))
	err := transaction.Options().SetReportConflictingKeys()
	for _, key := range request.ReadKeys {
		err = errors.Join(err, transaction.AddReadConflictKey(s.encodeKey(key)))
	}
	for _, readRange := range request.ReadRanges {
		if !readRange.IsEmpty() {
			err = errors.Join(err, transaction.AddReadConflictRange(s.encodeRange(readRange)))
		}
	}
	for _, key := range request.WriteKeys {
		err = errors.Join(err, transaction.AddWriteConflictKey(s.encodeKey(key)))
	}
	for _, mutation := range request.Mutations {
		err = errors.Join(err, s.addMutation(transaction, mutation))
	}
	if len(request.Mutations) == 0 {
		// The client library reports success for a read-only transaction without
		// sending it. A write conflict on a key that is never read forces validation.
		err = errors.Join(err, transaction.AddWriteConflictKey(s.encodeKey([]byte(validationKey))))
	}
	if request.ChangesMetadata {
		s.addMetadataChange(transaction)
	}
	return err
}

func (s *Store) addMutation(transaction foundationdb.Transaction, mutation kv.Mutation) error {
	// The commit proxy adds a write conflict on a stamped key regardless of this option.
	if mutation.SkipConflict && mutation.Kind != kv.KindSetVersionstampedKey {
		if err := transaction.Options().SetNextWriteNoWriteConflictRange(); err != nil {
			return err
		}
	}
	switch mutation.Kind {
	case kv.KindSet:
		transaction.Set(s.encodeKey(mutation.Key), mutation.Value)
	case kv.KindClear:
		transaction.Clear(s.encodeKey(mutation.Key))
	case kv.KindClearRange:
		transaction.ClearRange(s.encodeRange(kv.Range{Begin: mutation.Key, End: mutation.Value}))
	case kv.KindSetVersionstampedKey:
		key := appendStampOffset(s.encodeKey(mutation.Key), len(s.keyPrefix)+int(mutation.StampOffset))
		transaction.SetVersionstampedKey(foundationdb.Key(key), mutation.Value)
	}
	return nil
}

// appendStampOffset returns a copy of operand with the suffix that tells
// FoundationDB to write the versionstamp at offset.
func appendStampOffset(operand []byte, offset int) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clip(operand), uint32(offset))
}
