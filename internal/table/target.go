package table

import (
	"bytes"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// target is the item that one action or get refers to, under one descriptor.
type target struct {
	table         *catalog.Table
	key           []byte
	keyHash       uint64
	partitionHash uint64
	// refusesAdd is true once the stored item has ruled out a commit-time add.
	refusesAdd bool
}

// hashItemKey returns the hash that identifies an item, and its lane, on every node.
func hashItemKey(key []byte) uint64 { return xxh3.Hash(key) }

// appendTarget appends the target of the valid key attributes in it, and refuses
// an item that is already among targets.
func appendTarget(targets []target, arena *keys.Arena, table *catalog.Table, it item.Item, isTransaction bool) ([]target, error) {
	key, partitionHash := record.AppendKey(arena.Reserve(0), table, it)
	added := target{table: table, key: arena.Retain(key), keyHash: hashItemKey(key), partitionHash: partitionHash}
	for i := range targets {
		if targets[i].keyHash != added.keyHash || !bytes.Equal(targets[i].key, key) {
			continue
		}
		if isTransaction {
			return targets, item.ValidationErrorf("Transaction request cannot include multiple operations on one item")
		}
		return targets, item.ValidationErrorf("Provided list of item keys contains duplicates")
	}
	return append(targets, added), nil
}

// cancelOnKeyTypeError turns a *keyTypeError in one of a transaction's actions
// into a cancellation, and returns other errors unchanged.
func cancelOnKeyTypeError(err error, actionIndex, actionCount int) error {
	typeError, ok := errors.AsType[*keyTypeError](err)
	if !ok {
		return err
	}
	return newCancellationError([]actionFailure{{actionIndex: actionIndex, validationMessage: typeError.message}}, actionCount)
}
