package control

import (
	"context"
	"errors"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/verify"
	"github.com/beacon-ledger/lamina/internal/table/walk"
)

// Verify checks the items of the named tables, or of all tables if there are no
// names, against their index entries and chunks. It may run under live traffic.
// Damage is in the reports; an error means that the check is incomplete. A table
// that is deleted meanwhile has no report.
func (c *Controller) Verify(ctx context.Context, tableNames []string) ([]verify.Report, error) {
	var tables []*catalog.Table
	err := verify.ReadWithTimeout(ctx, c.config.Store, func(ctx context.Context, transaction *kv.Transaction) (err error) {
		if len(tableNames) == 0 {
			tables, err = catalog.List(ctx, transaction, "", 0)
			return err
		}
		tables = make([]*catalog.Table, len(tableNames))
		for i := 0; i < len(tables) && err == nil; i++ {
			tables[i], err = readTable(ctx, transaction, tableNames[i])
		}
		return err
	})
	if err != nil {
		return nil, convertSchemaError(err)
	}
	var reports []verify.Report
	for _, table := range tables {
		report, err := verify.CheckTable(ctx, walk.Walker{Store: c.config.Store, Catalog: c.config.Catalog}, table, c.config.ChunkSize)
		if err == nil {
			reports = append(reports, report)
		} else if !errors.Is(err, catalog.ErrTableNotFound) {
			return reports, fmt.Errorf("verify table %s: %w", table.Name, err)
		}
	}
	return reports, nil
}
