package write

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/outcome"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// In format version 2, the fingerprint of a PartiQL write covered actions that depend on its
// tables' keys. It cannot be computed once one of those tables has been deleted. This file keeps
// the retry of such a write from being answered as if the write had failed, or from applying twice.

var errVersion2RecordUnknown error = &apierror.Error{Code: apierror.CodeOutcomeUnknown, Message: "An earlier release may have applied this transaction, " +
	"and a table has been deleted since. This attempt wrote nothing. Read the items, and send it with a ClientRequestToken if it is missing"}

// lookUpRecord returns the record of c in values, in any format. It returns nil if there is none, and also
// if it has ended c, as for another request's record. Its errors are those of the store.
func (a *attempt) lookUpRecord(ctx context.Context, c *attemptCall, values [][]byte) (*token.Record, error) {
	found, err := c.token.FindRecord(&c.tokenKeys, values)
	if err == nil && found != nil && found.PrecedesVersion3 {
		err = a.checkRecordTables(ctx, c.call, found.Origin)
		if err != nil && !errors.Is(err, token.ErrMismatch) {
			return nil, err
		}
	}
	switch {
	case errors.Is(err, token.ErrMismatch):
		answer, err := a.explainMismatch(ctx, c.call, found)
		if err == nil {
			c.applyEvent(outcome.Answer, answer)
		}
		return nil, err
	case err != nil:
		c.applyEvent(outcome.Stop, err)
		return nil, nil
	case found == nil:
		mayMissRecord, err := a.mayMissVersion2Record(ctx, c)
		if mayMissRecord {
			c.applyEvent(outcome.Stop, cmp.Or(c.request.Refusal, errVersion2RecordUnknown))
		}
		return nil, err
	}
	return found, nil
}

// checkRecordTables returns token.ErrMismatch if origin has a table that c does not name. A client
// can forge the hash of a record from before format version 3, and its rights cover only its own tables.
func (a *attempt) checkRecordTables(ctx context.Context, c *call, origin token.Origin) error {
	if origin.TableIDs == nil || slices.Equal(origin.TableIDs, c.appendTableIDs(nil)) {
		return nil
	}
	tables, err := catalog.List(ctx, kv.NewTransaction(a.writer.store, a.at), "", 0)
	for _, table := range tables {
		isNamed := slices.ContainsFunc(c.request.Actions, func(action Action) bool { return action.TableName == table.Name })
		if !isNamed && slices.Contains(origin.TableIDs, table.ID) {
			return token.ErrMismatch
		}
	}
	return err
}

// isIncomparable reports whether found, which did not match c, may be c's record all the same.
func (c *call) isIncomparable(ctx context.Context, transaction *kv.Transaction, found *token.Record) (bool, error) {
	if !found.PrecedesVersion3 || c.request.StatementFingerprint == (token.RequestHash{}) {
		return false, nil
	}
	tables, err := catalog.List(ctx, transaction, "", 0)
	return err == nil && slices.ContainsFunc(found.TableIDs, func(id uint32) bool {
		return id != 0 && !slices.ContainsFunc(tables, func(table *catalog.Table) bool { return table.ID == id })
	}), err
}

// explainMismatch returns the answer to a call whose token has another fingerprint in found.
func (a *attempt) explainMismatch(ctx context.Context, c *call, found *token.Record) (answer, err error) {
	isIncomparable, err := c.isIncomparable(ctx, kv.NewTransaction(a.writer.store, a.at), found)
	if !isIncomparable {
		return token.ErrMismatch, err
	}
	result, err := a.writer.loadResult(ctx, a.at.Version, found)
	if corruption.IsUndecodable(err) { // It must not fail the other calls of a group.
		return err, nil
	}
	if err != nil || result.refusal != nil || len(result.failures) > 0 {
		return token.ErrMismatch, err
	}
	return apierror.Errorf(apierror.CodeTableReplaced, "A write with this token was applied at %s, but one of its tables has since been deleted. "+
		"This attempt wrote nothing. Read the items, and send the write with a new token if it is missing", found.Time.UTC().Format(time.RFC3339Nano)), nil
}

// mayMissVersion2Record reports whether an earlier attempt may have a record under a digest that the
// call cannot compute. A deleted table stays in the queue of deferred clears for longer than any record lasts.
func (a *attempt) mayMissVersion2Record(ctx context.Context, c *attemptCall) (bool, error) {
	if !c.tokenKeys.HasVersion2Digest || !c.request.Identity.IsRetry {
		return false, nil
	}
	// The other tables of a transaction would keep their part of the write. A single statement
	// that fits a new table may run, since its first effect was deleted with the old one.
	isStatementTransaction := len(c.request.Actions) > 1 && c.request.StatementFingerprint != (token.RequestHash{})
	switch {
	case c.request.Refusal != nil && len(c.request.Actions) > 1:
		return true, nil
	case c.request.Refusal == nil && !isStatementTransaction:
		return false, nil
	}
	results, err := a.writer.store.GetRanges(ctx, a.at.Version, []kv.RangeRead{{Range: kv.PrefixRange(keys.DeferredClearPrefix()), RowLimit: 1}})
	return err == nil && len(results[0].Rows) > 0, err
}
