package table

import (
	"context"
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// maxResultPartSize leaves room in a store value for the token record's header.
const maxResultPartSize = kv.MaxValueSize - 100

// appendResultMutations appends the writes that record result under recordKey, and
// also returns the whole record. A result that exceeds one value, such as a
// cancellation with 100 old images, is cut into parts, and the stored record holds
// tagParts, their count and recordKey.
func appendResultMutations(mutations []kv.Mutation, arena *keys.Arena, callToken token.Token, recordKey []byte, result *writeResult) (_ []kv.Mutation, wholeRecord []byte) {
	header := callToken.AppendRecord(arena.Reserve(0), nil)
	wholeRecord = arena.Retain(result.appendEncoded(header))
	value := wholeRecord
	if encoded := value[len(header):]; len(encoded) > maxResultPartSize {
		var partCount uint8
		for part := range slices.Chunk(encoded, maxResultPartSize) {
			mutations = append(mutations, kv.Set(keys.TokenPart(recordKey, partCount), part).WithoutConflict())
			partCount++
		}
		value = callToken.AppendRecord(nil, append([]byte{tagParts, partCount}, recordKey...))
	}
	return append(mutations, kv.Set(recordKey, value).WithoutConflict()), wholeRecord
}

// addResultKey lets the loser of two concurrent duplicates answer with no further read.
// Each reads and writes a conflict key that is a hash of its token record.
//
// Invariant: no request with a ReservationID reads a result key, so a conflict on
// one always means that a transaction with an equal token record has committed.
func (a *writeAttempt) addResultKey(callToken token.Token, wholeRecord []byte) {
	if a.service.adder == nil || a.commit.ReservationID != 0 || len(a.calls) > 1 || callToken.Source == token.SourceGenerated {
		return
	}
	key := a.arena.Retain(keys.AppendTokenResult(a.arena.Reserve(0), callToken.Digest, wholeRecord))
	if a.measureCommit()+2*kv.ConflictKeySize(key) <= kv.MaxTransactionSize {
		a.resultKey, a.commit.ReadKeys, a.commit.WriteKeys = key, append(a.commit.ReadKeys, key), append(a.commit.WriteKeys, key)
	}
}

// hasLostToDuplicate reports whether commitErr shows that another attempt has
// committed the token record of this one.
func (a *writeAttempt) hasLostToDuplicate(commitErr error) bool {
	conflict, ok := errors.AsType[*kv.ConflictError](commitErr)
	return ok && a.resultKey != nil && containsKey(conflict.Keys, a.resultKey) && containsKey(conflict.Keys, a.calls[0].tokenKeys.Conflict)
}

// loadResult decodes a token's recorded result and reads what it refers to.
func (s *Service) loadResult(ctx context.Context, version kv.Version, encoded []byte) (writeResult, error) {
	if len(encoded) > 2 && encoded[0] == tagParts {
		partKeys := make([][]byte, encoded[1])
		for i := range partKeys {
			partKeys[i] = keys.TokenPart(encoded[2:], uint8(i))
		}
		parts, err := s.store.Get(ctx, version, partKeys)
		if err != nil {
			return writeResult{}, err
		}
		if slices.ContainsFunc(parts, func(part []byte) bool { return part == nil }) {
			return writeResult{}, token.ErrCorrupt
		}
		encoded = slices.Concat(parts...)
	}
	result, err := decodeWriteResult(encoded)
	if err == nil {
		err = record.Load(ctx, s.store, version, result.appendUnloadedImages(nil)...)
	}
	return result, err
}

// findResult reads a token's result at a fresh version. With token.ErrMismatch
// it returns the result of the request that used the token.
func (s *Service) findResult(ctx context.Context, callToken token.Token) (result writeResult, found bool, err error) {
	err = kv.ReadSnapshot(ctx, s.store, func(snapshot *kv.Snapshot) error {
		if err := snapshot.FinalizeVersion(ctx); err != nil {
			return err
		}
		tokenKeys := callToken.GetKeys(snapshot.At.StoreTime)
		values, err := snapshot.Get(ctx, tokenKeys.Lookup[:])
		if err != nil {
			return err
		}
		encoded, isRecorded, decodeErr := callToken.DecodeResult(values)
		if found = isRecorded; found {
			if result, err = s.loadResult(ctx, snapshot.At.Version, encoded); err != nil {
				return err
			}
		}
		return decodeErr
	})
	return result, found, err
}

// TokenStatus says what became of the write that used a token.
type TokenStatus string

// The values of TokenStatus.
const (
	// TokenNotFound means that no such write has committed, or that its record
	// has expired. A write that is still in flight may yet commit.
	TokenNotFound TokenStatus = "NOT_FOUND"
	// TokenCommitted means that the write was applied.
	TokenCommitted TokenStatus = "COMMITTED"
	// TokenRejected means that the write was evaluated and changed nothing, and
	// that a retry gets the same error.
	TokenRejected TokenStatus = "REJECTED"
)

// TokenResult is the output of Service.LookupToken.
type TokenResult struct {
	Status TokenStatus
	// Failures says why a write was rejected, by action index. A write that was
	// too large is reported under index 0.
	Failures map[int]CancellationReason
	// Attributes is what the write returned for ReturnValues.
	Attributes item.Item
	// UnprocessedCount is as in WriteResponse.
	UnprocessedCount int
}

// LookupToken returns the recorded result of the item write whose
// ClientRequestToken or Idempotency-Key was clientToken.
func (s *Service) LookupToken(ctx context.Context, clientToken string) (TokenResult, error) {
	if clientToken == "" {
		return TokenResult{}, Errorf(CodeValidation, "The token must not be empty")
	}
	result, found, err := s.findResult(ctx, token.New(token.Identity{ClientToken: clientToken}, 0))
	if err != nil && !errors.Is(err, token.ErrMismatch) {
		return TokenResult{}, ConvertError(err)
	}
	if !found {
		return TokenResult{Status: TokenNotFound}, nil
	}
	failures := map[int]CancellationReason{}
	for _, failure := range result.failures {
		failures[failure.actionIndex] = failure.getReason()
	}
	if result.sizeMessage != "" {
		failures[0] = CancellationReason{Code: ReasonValidation, Message: result.sizeMessage}
	}
	if len(failures) > 0 {
		return TokenResult{Status: TokenRejected, Failures: failures}, nil
	}
	return TokenResult{Status: TokenCommitted, Attributes: result.attributes.Item, UnprocessedCount: result.unprocessedCount}, nil
}
