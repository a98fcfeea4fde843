package write

import (
	"context"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/corruption"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// In format version 2, the fingerprint of a PartiQL write covered actions that depend on its
// tables' keys. It cannot be computed once one of those tables has been deleted. This file keeps
// the retry of such a write from being answered as if the write had failed, or from applying twice.

var errVersion2RecordUnknown error = &apierror.Error{Code: apierror.CodeOutcomeUnknown, Message: "An earlier release may have applied this transaction, " +
	"and a table has been deleted since. This attempt wrote nothing. Read the items, and send it with a ClientRequestToken if it is missing"}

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
