package backup

import (
	"context"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// ReservedTags has the tags of a table that change its behaviour, which every restore keeps.
// It is nil in what release 0.2.0 stored, and empty if the table had none.
type ReservedTags map[string]string

// SelectReservedTags returns the reserved ones of tags, which may be nil. Its result is not nil.
func SelectReservedTags(tags *map[string]string) ReservedTags {
	selected := ReservedTags{}
	for _, key := range catalog.ListReservedTags() {
		if tags != nil && (*tags)[key] != "" {
			selected[key] = (*tags)[key]
		}
	}
	return selected
}

// ReadReservedTags returns those of the table with tableID. A deleted table has none.
func ReadReservedTags(ctx context.Context, transaction *kv.Transaction, tableID uint32) (ReservedTags, error) {
	tags, err := metadata.ReadValue[map[string]string](ctx, transaction, keys.TableTags(tableID))
	return SelectReservedTags(tags), err
}
