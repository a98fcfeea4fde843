package load

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/maintenance"
)

// maxKeptNameLength leaves room for the suffix of a renamed table in the 255 characters of a name.
const maxKeptNameLength = 200

// Abort ends a load that cannot continue because of cause, deletes its table, and returns the failure to report.
//
// After kv.ErrRangesReverted the descriptor may be outdated and the items may be clients' writes, so it deletes
// no item. It returns "" and activates the table if the load had completed. Without proof of that, it
// keeps any items under another name, since a partial table must not be usable under its own.
func Abort(ctx context.Context, transaction *kv.Transaction, tableName string, tableID uint32, cause string) (failure string, err error) {
	table, err := ReadCreatingTable(ctx, transaction, tableName, tableID)
	if err == nil {
		maintenance.DropTable(transaction, table)
	}
	if !errors.Is(err, kv.ErrRangesReverted) {
		return cause, err
	}
	markers, markerError := transaction.Get(ctx, keys.ListLoadMarkers(tableID)...)
	items, itemError := transaction.GetRange(ctx, kv.RangeRead{Range: kv.PrefixRange(keys.ItemPrefix(tableID)), RowLimit: 1})
	switch err := errors.Join(markerError, itemError); {
	case err != nil:
		return "", err
	case slices.ContainsFunc(markers, func(marker []byte) bool { return marker != nil }):
		return "", Activate(transaction, table)
	case len(items.Rows) == 0:
		maintenance.DropTable(transaction, table)
		return kv.ErrRangesReverted.Error(), nil
	}
	transaction.Write(kv.Clear(keys.TableDescriptor(tableName)))
	table.Name = fmt.Sprintf("%.*s.partial-%s", maxKeptNameLength, tableName, table.UUID)
	return fmt.Sprintf("%s. The items, which may be incomplete, are in the table %s", kv.ErrRangesReverted, table.Name), Activate(transaction, table)
}
