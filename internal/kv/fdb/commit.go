//go:build fdb

package fdb

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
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
	var stamp foundationdb.Key
	errorClass := kv.ErrUnavailable
	err := s.runAttempt(ctx, func(transaction foundationdb.Transaction) error {
		if err := s.addRequest(transaction, request); err != nil {
			return err
		}
		stampFuture := transaction.GetVersionstamp()
		errorClass = kv.ErrUnknownOutcome
		err := transaction.Commit().Get()
		if err == nil {
			stamp, err = stampFuture.Get()
		} else if getErrorCode(err) == codeNotCommitted {
			err = &kv.ConflictError{Keys: selectConflictingKeys(request, s.readConflictingRanges(transaction))}
		}
		return err
	})
	switch {
	case err == nil:
		return kv.Versionstamp(stamp), nil
	case errors.Is(err, kv.ErrConflict):
		return kv.Versionstamp{}, err
	default:
		return kv.Versionstamp{}, translateError(err, errorClass)
	}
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
