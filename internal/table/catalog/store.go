package catalog

import (
	"context"
	"errors"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// ErrTableNotFound means that no table has the name at the version read.
var ErrTableNotFound = errors.New("catalog: table not found")

func decodeTable(key, encoded []byte) (*Table, error) {
	if encoded == nil {
		return nil, ErrTableNotFound
	}
	table, err := DecodeValue[Table](encoded)
	if err != nil {
		return nil, err
	}
	table.Key = key
	return table, nil
}

// Read returns a private copy of a descriptor and adds it to the read set.
func Read(ctx context.Context, transaction *kv.Transaction, tableName string) (*Table, error) {
	key := keys.TableDescriptor(tableName)
	values, err := transaction.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	return decodeTable(key, values[0])
}

// List returns up to limit descriptors (all, if limit is 0) in name order,
// starting after exclusiveStartName.
func List(ctx context.Context, transaction *kv.Transaction, exclusiveStartName string, limit int) ([]*Table, error) {
	read := kv.RangeRead{Range: kv.PrefixRange(keys.TableDescriptor("")), RowLimit: limit}
	tables, err := ReadValues[Table](ctx, transaction, read.ResumeAfter(keys.TableDescriptor(exclusiveStartName)))
	for _, table := range tables {
		table.Key = keys.TableDescriptor(table.Name)
	}
	return tables, err
}

// Write stores a descriptor and advances the metadata version.
func Write(transaction *kv.Transaction, table *Table) error {
	table.Key = keys.TableDescriptor(table.Name)
	transaction.Request.ChangesMetadata = true
	return WriteValue(transaction, table.Key, table)
}

// Delete removes a descriptor, its tags and its statistics, and advances the
// metadata version.
func Delete(transaction *kv.Transaction, table *Table) {
	transaction.Request.ChangesMetadata = true
	transaction.Write(kv.Clear(table.Key), kv.Clear(keys.TableTags(table.ID)), kv.Clear(keys.TableStatistics(table.ID)))
}

// Update changes a descriptor in its own transaction. It calls change on a
// private copy, possibly several times, and commits only if change returns true.
// A commit aborts the table's writes in flight, so callers should combine
// changes. After kv.ErrUnknownOutcome only an idempotent change may be repeated.
func Update(ctx context.Context, store kv.Store, tableName string, change func(*Table) bool) error {
	// These changes relieve overload, so admission control must not refuse them.
	return kv.RunTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		table, err := Read(ctx, transaction, tableName)
		if err != nil || !change(table) {
			return err
		}
		return Write(transaction, table)
	})
}

// IDAllocator issues table, index and stream ids inside one transaction.
type IDAllocator struct {
	transaction *kv.Transaction
	lastID      uint32
}

// NewIDAllocator reads the id counter. A transaction may have only one allocator.
func NewIDAllocator(ctx context.Context, transaction *kv.Transaction) (*IDAllocator, error) {
	lastID, err := ReadValue[uint32](ctx, transaction, keys.LastID())
	allocator := &IDAllocator{transaction: transaction}
	if lastID != nil {
		allocator.lastID = *lastID
	}
	return allocator, err
}

// AllocateID returns an id that no committed transaction has been given.
func (a *IDAllocator) AllocateID() uint32 {
	a.lastID++
	_ = WriteValue(a.transaction, keys.LastID(), a.lastID) // An integer always encodes.
	return a.lastID
}
