package write

import (
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// validateAction checks an action against its table's descriptor.
func validateAction(table *catalog.Table, operation Operation, action *Action) error {
	if action.Kind == ActionPut {
		if err := bind.ValidateKeyAttributes(table.KeySchema, action.Item, operation != BatchWriteItem); err != nil {
			return err
		}
		return bind.ValidateIndexKeys(table, nil, action.Item)
	}
	if err := bind.ValidateKey(table, action.Item); err != nil {
		return err
	}
	if err := bind.ValidateUpdatedNames(action.Update.AttributeNames(), table.KeySchema.Contains); err != nil {
		return err
	}
	// The request alone shows an empty index key, so it does not cancel a transaction.
	if assigned := action.Update.ListEmptyAssignments(); assigned != nil {
		return bind.ValidateIndexKeys(table, item.Item{}, assigned)
	}
	return nil
}
