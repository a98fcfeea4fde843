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
	"github.com/beacon-ledger/lamina/internal/table/outcome"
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
	// TokenTableReplaced means that the write was applied, but that a restored table
	// which may lack it has taken the name of one of its tables.
	TokenTableReplaced TokenStatus = "TABLE_REPLACED"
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
	var report TokenResult
	err := kv.RunTransaction(ctx, w.store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		record, err := w.readRecord(ctx, transaction, token.New(token.Identity{ClientToken: clientToken}, token.Fingerprint{}))
		if statement, ok := token.ParseBatchName(clientToken); ok && record == nil && err == nil {
			record, err = w.readRecord(ctx, transaction, token.New(statement, token.Fingerprint{}))
		}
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
		return report.describeTables(ctx, transaction, record)
	})
	if err != nil {
		return TokenResult{}, apierror.Convert(err)
	}
	return report, nil
}

func (w *Writer) readRecord(ctx context.Context, transaction *kv.Transaction, callToken token.Token) (*token.Record, error) {
	if err := w.config.Tokens.LoadRetention(ctx, w.store, transaction.At); err != nil {
		return nil, err
	}
	tokenKeys := w.config.Tokens.GetKeys(&callToken, new(keys.Arena), transaction.At)
	values, err := transaction.Get(ctx, tokenKeys.Lookup...)
	if err != nil {
		return nil, err
	}
	return callToken.FindRecord(&tokenKeys, values)
}

// adoptVersion2Token lets a later statement of a batch replay a record of format version 2,
// which is under its batch name. Nothing writes those any more, so the read cannot race.
func (w *Writer) adoptVersion2Token(ctx context.Context, c *call, fingerprint token.Fingerprint) {
	identity := c.request.Identity
	identity.IdempotencyKey, identity.BatchIndex = token.FormatBatchName(identity.IdempotencyKey, identity.BatchIndex), 0
	version2Token := token.New(identity, fingerprint)
	err := kv.RunTransaction(ctx, w.store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		record, err := w.readRecord(ctx, transaction, version2Token)
		isAdopted := err == nil && record != nil && record.PrecedesVersion3
		if errors.Is(err, token.ErrMismatch) {
			isAdopted, err = c.isIncomparable(ctx, transaction, record)
		}
		if isAdopted {
			c.token = version2Token
		}
		return err
	})
	if err != nil {
		c.applyEvent(outcome.Stop, err)
	}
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

// describeTables sets r.TableNames, and the status TokenTableReplaced.
func (r *TokenResult) describeTables(ctx context.Context, transaction *kv.Transaction, record *token.Record) error {
	origin := record.Origin
	tables, err := catalog.List(ctx, transaction, "", 0)
	for _, table := range tables {
		isReplacement := slices.ContainsFunc(table.ListAncestors(), func(ancestor catalog.Ancestor) bool {
			return ancestor.Name == table.Name && slices.Contains(origin.TableIDs, ancestor.ID)
		})
		if isReplacement || slices.Contains(origin.TableIDs, table.ID) {
			r.TableNames = append(r.TableNames, table.Name)
		}
		if isReplacement && r.Status == TokenCommitted {
			switch hasWrite, err := table.HasWrite(ctx, transaction, origin.TableIDs, origin.ReadVersion, record.Keys); {
			case err != nil:
				return err
			case !hasWrite:
				r.Status = TokenTableReplaced
			}
		}
	}
	if len(r.TableNames) < len(origin.TableIDs) {
		r.TableNames = nil
		// A deleted table's name is not stored, so any table that was created after it may have taken that name.
		if r.Status == TokenCommitted && slices.ContainsFunc(origin.TableIDs, func(id uint32) bool { return mayBeReplaced(id, tables) }) {
			r.Status = TokenTableReplaced
		}
	}
	return err
}

// mayBeReplaced reports whether tables lacks the one with tableID, and has a later one.
func mayBeReplaced(tableID uint32, tables []*catalog.Table) bool {
	return !slices.ContainsFunc(tables, func(table *catalog.Table) bool { return table.ID == tableID }) &&
		slices.ContainsFunc(tables, func(table *catalog.Table) bool { return table.ID > tableID })
}
