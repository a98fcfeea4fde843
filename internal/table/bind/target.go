// Package bind checks the keys in a request against a table's descriptor, and turns them
// into store keys. It does no I/O.
package bind

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// Target is the item that one action or get refers to, under one descriptor.
type Target struct {
	Table         *catalog.Table
	Key           []byte
	KeyHash       uint64
	PartitionHash uint64
}

// HashItemKey returns the hash that identifies an item, and its write queue, on every node.
func HashItemKey(key []byte) uint64 { return xxh3.Hash(key) }

// AppendTarget appends the target of the valid key attributes in it, and refuses
// an item that is already among targets.
func AppendTarget(targets []Target, arena *keys.Arena, table *catalog.Table, it item.Item, isTransaction bool) ([]Target, error) {
	key, partitionHash := record.AppendKey(arena.Reserve(0), table, it)
	added := Target{Table: table, Key: arena.Retain(key), KeyHash: HashItemKey(key), PartitionHash: partitionHash}
	for i := range targets {
		if targets[i].KeyHash != added.KeyHash || !bytes.Equal(targets[i].Key, key) {
			continue
		}
		if isTransaction {
			return targets, item.ValidationErrorf("Transaction request cannot include multiple operations on one item")
		}
		return targets, item.ValidationErrorf("Provided list of item keys contains duplicates")
	}
	return append(targets, added), nil
}
