package catalog

import (
	"context"
	"errors"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// ErrTableNotFound means that no table has the name at the version read.
var ErrTableNotFound = errors.New("catalog: table not found")

func decodeTable(tableName string, encoded []byte) (*Table, error) {
	if encoded == nil {
		return nil, ErrTableNotFound
	}
	table, err := metadata.DecodeValue[Table](encoded)
	if err != nil {
		return nil, keys.LocateError(err, keys.TableDescriptor(tableName))
	}
	table.ConflictKey = keys.SchemaConflict(table.ID)
	return table, nil
}

// Read returns a private copy of a descriptor and adds it to the read set.
func Read(ctx context.Context, transaction *kv.Transaction, tableName string) (*Table, error) {
	values, err := transaction.Get(ctx, keys.TableDescriptor(tableName))
	if err != nil {
		return nil, err
	}
	metadata.DetachIfLarge(ctx, len(values[0]))
	return decodeTable(tableName, values[0])
}

// List returns up to limit descriptors (all, if limit is 0) in name order,
// starting after exclusiveStartName.
func List(ctx context.Context, transaction *kv.Transaction, exclusiveStartName string, limit int) ([]*Table, error) {
	read := kv.RangeRead{Range: kv.PrefixRange(keys.TableDescriptor("")), RowLimit: limit}
	tables, err := metadata.ReadValues[Table](ctx, transaction, read.ResumeAfter(keys.TableDescriptor(exclusiveStartName)))
	for _, table := range tables {
		table.ConflictKey = keys.SchemaConflict(table.ID)
	}
	return tables, err
}

// invalidateDescriptor advances the metadata version and aborts the table's writes in flight.
func invalidateDescriptor(transaction *kv.Transaction, table *Table) {
	request := &transaction.Request
	request.ChangesMetadata, request.WriteKeys = true, append(request.WriteKeys, keys.SchemaConflict(table.ID))
}

// Write stores a descriptor.
func Write(transaction *kv.Transaction, table *Table) error {
	invalidateDescriptor(transaction, table)
	return metadata.WriteValue(transaction, keys.TableDescriptor(table.Name), table)
}

// Delete removes a descriptor, its tags and its statistics.
func Delete(transaction *kv.Transaction, table *Table) {
	invalidateDescriptor(transaction, table)
	transaction.Write(kv.Clear(keys.TableDescriptor(table.Name)), kv.Clear(keys.TableTags(table.ID)), kv.Clear(keys.TableStatistics(table.ID)))
}

// reservedDescriptorBytes is what bucket counts, which never shrink, leave for shard splits and schema changes.
const reservedDescriptorBytes = 16 << 10

// RaiseBucketCounts changes a descriptor in its own transaction. It calls raise on
// a private copy, possibly several times, and commits only if raise returns true and
// reservedDescriptorBytes remain.
//
// raise may only increase Index.BucketCounts. The table's writes in flight are not
// aborted, because a bucket below an earlier count is below every later count.
func RaiseBucketCounts(ctx context.Context, store kv.Store, tableName string, raise func(*Table) bool) error {
	// These changes relieve overload, so admission control must not refuse them.
	return kv.RunTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		table, err := Read(ctx, transaction, tableName)
		if err != nil || !raise(table) {
			return err
		}
		if encoded, err := metadata.EncodeValue(table); err != nil || len(encoded) > kv.MaxValueSize-reservedDescriptorBytes {
			return err
		}
		transaction.Request.ChangesMetadata = true
		return metadata.WriteValue(transaction, keys.TableDescriptor(tableName), table)
	})
}
