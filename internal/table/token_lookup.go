package table

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// tokenLayout knows whether lookups must also read the time buckets of format version 1.
// They must until probe has found those empty, so no call waits for it.
type tokenLayout struct{ isVersion1Absent atomic.Bool }

func (l *tokenLayout) getKeys(callToken *token.Token, arena *keys.Arena, at kv.ReadVersion) token.Keys {
	return callToken.GetKeys(arena, at.StoreTime, !l.isVersion1Absent.Load())
}

func (l *tokenLayout) probe(ctx context.Context, store kv.Store) error {
	if l.isVersion1Absent.Load() {
		return nil
	}
	at, err := store.GetReadVersion(ctx)
	if err != nil {
		return err
	}
	// A call at a slightly older version may be in the previous time bucket.
	oldest := max(0, at.StoreTime-kv.TransactionLifetime)
	reads := make([]kv.RangeRead, keys.TokenShardCount)
	for shard := range reads {
		reads[shard] = kv.RangeRead{Range: token.GetVersion1Range(uint8(shard), oldest), RowLimit: 1}
		reads[shard].End = token.GetVersion1Range(uint8(shard), at.StoreTime).End
	}
	results, err := store.GetRanges(ctx, at.Version, reads)
	if err != nil {
		return err
	}
	l.isVersion1Absent.Store(!slices.ContainsFunc(results, func(result kv.RangeResult) bool { return len(result.Rows) > 0 }))
	return nil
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
	// Time precedes the commit by less than kv.TransactionLifetime. It is zero if
	// release 0.1.0 stored the record.
	Time time.Time
	// TableNames lists the write's tables. It is nil if the record does not name them
	// all, or if one has been deleted.
	TableNames []string
	// Failures says why a write was rejected, by action index. An error of the whole
	// write is reported under index 0.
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
	callToken := token.New(token.Identity{ClientToken: clientToken}, 0)
	var report TokenResult
	err := kv.RunTransaction(ctx, s.store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		tokenKeys := s.tokenLayout.getKeys(&callToken, new(keys.Arena), transaction.At)
		values, err := transaction.Get(ctx, tokenKeys.Lookup...)
		if err != nil {
			return err
		}
		record, err := callToken.FindRecord(&tokenKeys, values)
		if record == nil || (err != nil && !errors.Is(err, token.ErrMismatch)) {
			report = TokenResult{Status: TokenNotFound}
			return err
		}
		result, err := s.loadResult(ctx, transaction.At.Version, record.Result)
		if err != nil {
			return err
		}
		report = describeResult(&result)
		report.Time = record.Time
		report.TableNames, err = findTableNames(ctx, transaction, record.TableIDs)
		return err
	})
	if err != nil {
		return TokenResult{}, ConvertError(err)
	}
	return report, nil
}

func describeResult(result *writeResult) TokenResult {
	failures := map[int]CancellationReason{}
	for _, failure := range result.failures {
		failures[failure.actionIndex] = failure.getReason()
	}
	if result.refusal != nil {
		failures[0] = CancellationReason{Code: ReasonValidation, Message: result.refusal.Message}
	}
	if len(failures) > 0 {
		return TokenResult{Status: TokenRejected, Failures: failures}
	}
	return TokenResult{Status: TokenCommitted, Attributes: result.attributes.Item, UnprocessedCount: result.unprocessedCount}
}

// findTableNames returns the name of each of tableIDs, or nil if one does not exist.
func findTableNames(ctx context.Context, transaction *kv.Transaction, tableIDs []uint32) ([]string, error) {
	tables, err := catalog.List(ctx, transaction, "", 0)
	var names []string
	for _, table := range tables {
		if slices.Contains(tableIDs, table.ID) {
			names = append(names, table.Name)
		}
	}
	if len(names) < len(tableIDs) {
		return nil, err
	}
	return names, err
}
