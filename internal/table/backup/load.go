package backup

import (
	"context"
	"errors"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/load"
)

// isLoadingTarget reports whether o is a restore whose jobs write the rows of its target.
func (o *Operation) isLoadingTarget() bool {
	return o.Kind == KindRestore && o.Failure == "" && (o.Phase == phaseItems || o.Phase == phaseFinish)
}

// loadTarget writes a segment's items or, in the last phase, merges their chunks and index
// entries into the table and then calls finish.
func (j *job) loadTarget(ctx context.Context, finish func() error) error {
	err := load.RunWhileCreating(ctx, j.config.Store, j.operation.TargetName, j.operation.TargetID, func(ctx context.Context, target *catalog.Table) error {
		if j.operation.Phase == phaseItems {
			return j.loadSegment(ctx, target)
		}
		return j.config.Merger.Merge(ctx, target.ID, func(int64) error { return j.lease.Save(ctx, j.lease.State, nil) })
	})
	switch {
	case errors.Is(err, load.ErrNotStarted):
		return j.restartLoad(ctx)
	case err == nil && j.operation.Phase == phaseFinish:
		return finish()
	}
	return err
}

func (j *job) loadSegment(ctx context.Context, target *catalog.Table) error {
	loader := load.NewSortedLoader(ctx, j.config.Store, target, j.config.ChunkSize)
	defer loader.Close()
	addRow := func(row *Row) error { return loader.AddItem(row.Record.Item) }
	return j.copySegment(ctx, keys.ItemPrefix(j.operation.Source.ID), sink{addRow: addRow, flushRows: loader.Flush})
}

func (j *job) restartLoad(ctx context.Context) error {
	return j.finishTask(ctx, func(transaction *kv.Transaction, operation *Operation) error {
		target, err := load.ReadCreatingTable(ctx, transaction, operation.TargetName, operation.TargetID)
		if err != nil {
			return err
		}
		operation.Usage = catalog.Usage{}
		return errors.Join(load.Start(transaction, target), operation.startPhase(transaction, phaseItems))
	})
}
