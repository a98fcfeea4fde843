package write

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// refuseIfTableReplaced turns the replay of a success into a refusal if a table of the call
// has been deleted, and its name now belongs to a table that may lack the write. The call is
// never evaluated again, since its other tables may still have their part of the write.
func (a *attempt) refuseIfTableReplaced(ctx context.Context, c *call, record *token.Record) error {
	origin := record.Origin
	isSuccess := c.result.refusal == nil && len(c.result.failures) == 0
	if !isSuccess || origin.TableIDs == nil {
		return nil
	}
	// No commit validates a replay, and a.at may precede a schema call that has returned.
	if a.freshVersion == nil {
		a.freshVersion = new(versionRequest)
		a.freshVersion.run(ctx, a.writer.store)
	}
	if !a.freshVersion.done.Wait(ctx) {
		return checkContext(ctx)
	}
	freshAt := a.freshVersion.at
	if err := a.freshVersion.err; err != nil {
		return err
	}
	if freshAt.MetadataVersion == c.metadataVersion && slices.Equal(origin.TableIDs, c.appendTableIDs(nil)) {
		return nil
	}
	// The cache hides a table that a restore is still filling.
	transaction := kv.NewTransaction(a.writer.store, freshAt)
	isChecked := map[string]bool{}
	for i := range c.request.Actions {
		tableName := c.request.Actions[i].TableName
		if isChecked[tableName] {
			continue
		}
		isChecked[tableName] = true
		table, err := catalog.Read(ctx, transaction, tableName)
		if errors.Is(err, catalog.ErrTableNotFound) {
			continue
		} else if err != nil {
			return err
		}
		switch hasWrite, err := table.HasWrite(ctx, transaction, origin.TableIDs, origin.ReadVersion, record.Keys); {
		case err != nil:
			return err
		case !hasWrite:
			c.result = writeResult{refusal: newTableReplacedError(table, origin)}
			return nil
		}
	}
	return nil
}

// versionRequest is one GetReadVersion, whose results are valid once done is set.
type versionRequest struct {
	done eventloop.Event
	at   kv.ReadVersion
	err  error
}

func (r *versionRequest) run(ctx context.Context, store kv.Store) {
	r.at, r.err = store.GetReadVersion(ctx)
	r.done.Set()
}

func newTableReplacedError(table *catalog.Table, origin token.Origin) *apierror.Error {
	replacement := "created again"
	if table.RestoredFrom != nil {
		replacement = "restored to " + table.RestoredFrom.Time.UTC().Format(time.RFC3339)
	}
	history := fmt.Sprintf("The write with this token was applied at %s, but table %s has since been deleted and %s",
		origin.Time.UTC().Format(time.RFC3339Nano), table.Name, replacement)
	switch {
	case table.AwaitsKeptWrites(origin.TableIDs):
		return &apierror.Error{Code: apierror.CodeOutcomeUnknown, Message: history +
			". The restore has yet to find whether it keeps the write. Retry with the same token"}
	case table.HasMarks(origin.TableIDs) && origin.ReadVersion != 0:
		return &apierror.Error{Code: apierror.CodeTableReplaced, Message: history +
			", which has undone it there. This attempt wrote nothing. Send the write with a new token to apply it again"}
	}
	return &apierror.Error{Code: apierror.CodeTableReplaced, Message: history +
		", and may lack it. This attempt wrote nothing. Read the items, and send the write with a new token if it is missing"}
}
