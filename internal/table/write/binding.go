package write

import (
	"context"
	"errors"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// binding is a request resolved against the descriptors of one metadata version.
type binding struct {
	metadataVersion kv.Version
	// targets has one element per action, or per action before the refused one.
	targets []bind.Target
	// sourceNames is the result of listSourceNames for the actions with a target.
	sourceNames [][]string
	// refusal, unless nil, says why the action at len(targets) is invalid.
	refusal error
	// unboundAuditedTable, unless empty, names an audited table that an action without a target writes.
	unboundAuditedTable string
}

// bindCall resolves the call's actions at the given version. It returns only store
// errors; an invalid action sets c.refusal.
func (w *Writer) bindCall(ctx context.Context, at kv.ReadVersion, c *call) error {
	if c.targets != nil && c.metadataVersion == at.MetadataVersion {
		return nil
	}
	actions := c.request.Actions
	bound := binding{metadataVersion: at.MetadataVersion, targets: make([]bind.Target, 0, len(actions)), refusal: c.request.Refusal}
	arena := keys.NewArena(len(actions))
	for i := 0; i < len(actions) && bound.refusal == nil; i++ {
		table, err := w.config.Catalog.Get(ctx, at, actions[i].TableName)
		switch {
		case err == nil:
			bound.targets, bound.refusal = c.bindAction(bound.targets, &arena, table, &actions[i])
		case errors.Is(err, catalog.ErrTableNotFound):
			bound.refusal = err
		default:
			return err
		}
	}
	// A refused call may still be a replay, which belongs in the audit log.
	for i := len(bound.targets); i < len(actions); i++ {
		switch table, err := w.config.Catalog.Get(ctx, at, actions[i].TableName); {
		case errors.Is(err, catalog.ErrTableNotFound):
		case err != nil:
			return err
		case table.Settings.AuditsWrites && actions[i].Kind != ActionConditionCheck:
			bound.unboundAuditedTable = table.Name
		}
	}
	bound.sourceNames = listSourceNames(actions[:len(bound.targets)])
	c.binding = bound
	return nil
}

func (c *call) bindAction(targets []bind.Target, arena *keys.Arena, table *catalog.Table, action *Action) ([]bind.Target, error) {
	if err := validateAction(table, c.request.Operation, action); err != nil {
		return targets, err
	}
	if err := validateReferences(c.request, len(targets)); err != nil {
		return targets, err
	}
	if c.token.Source == token.SourceGenerated {
		if err := checkTokenPolicy(table, c.request, action); err != nil {
			return targets, err
		}
	}
	return bind.AppendTarget(targets, arena, table, action.Item, c.request.Operation == TransactWriteItems)
}
