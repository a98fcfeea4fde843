package restore

import (
	"context"
	"encoding/binary"
	"math/rand/v2"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// ClaimGroupID returns the id by which the API nodes of store recognize each other, and draws it at the first call.
// CompleteExternalRestore replaces it, so that the nodes of a restored copy serve no node of its source.
func ClaimGroupID(ctx context.Context, store ExternalStore) (groupID uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, kv.TransactionLifetime)
	defer cancel()
	err = kv.RunTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		values, err := transaction.Get(ctx, keys.GroupID())
		if err != nil {
			return err
		}
		if len(values[0]) == binary.Size(groupID) {
			groupID = binary.BigEndian.Uint64(values[0])
			return nil
		}
		groupID = 1 + rand.Uint64N(1<<53-1)
		writeGroupID(transaction, groupID)
		return nil
	})
	return groupID, err
}

func writeGroupID(transaction *kv.Transaction, groupID uint64) {
	transaction.Write(kv.Set(keys.GroupID(), binary.BigEndian.AppendUint64(nil, groupID)))
}
