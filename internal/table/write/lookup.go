package write

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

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

// TokenResult is the output of Writer.LookupToken.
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
	Failures map[int]apierror.CancellationReason
	// Attributes is what the write returned for ReturnValues.
	Attributes item.Item
	// UnprocessedCount is as in Response.
	UnprocessedCount int
}

// LookupToken returns the recorded result of the item write whose
// ClientRequestToken or Idempotency-Key was clientToken.
func (w *Writer) LookupToken(ctx context.Context, clientToken string) (TokenResult, error) {
	if clientToken == "" {
		return TokenResult{}, apierror.Errorf(apierror.CodeValidation, "The token must not be empty")
	}
	callToken := token.New(token.Identity{ClientToken: clientToken}, 0)
	var report TokenResult
	err := kv.RunTransaction(ctx, w.store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		tokenKeys := w.config.Tokens.GetKeys(&callToken, new(keys.Arena), transaction.At)
		values, err := transaction.Get(ctx, tokenKeys.Lookup...)
		if err != nil {
			return err
		}
		record, err := callToken.FindRecord(&tokenKeys, values)
		if record == nil || (err != nil && !errors.Is(err, token.ErrMismatch)) {
			report = TokenResult{Status: TokenNotFound}
			return err
		}
		result, err := w.loadResult(ctx, transaction.At.Version, record)
		if err != nil {
			return err
		}
		report = describeResult(&result)
		report.Time = record.Time
		report.TableNames, err = findTableNames(ctx, transaction, record.TableIDs)
		return err
	})
	if err != nil {
		return TokenResult{}, apierror.Convert(err)
	}
	return report, nil
}

func describeResult(result *writeResult) TokenResult {
	failures := map[int]apierror.CancellationReason{}
	for _, failure := range result.failures {
		failures[failure.actionIndex] = failure.getReason()
	}
	if result.refusal != nil {
		failures[0] = apierror.CancellationReason{Code: apierror.ReasonValidation, Message: result.refusal.Message}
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
