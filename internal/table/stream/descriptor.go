package stream

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// ErrStreamNotFound means that a stream never existed or was trimmed entirely.
var ErrStreamNotFound = errors.New("stream: stream not found")

// Stored format: labels are in keys, ARNs and iterators.
const labelLayout = "2006-01-02T15:04:05.000"

// Descriptor is what readers and maintenance need to know about a stream. It
// outlives the table. Writers never read it, so changing it aborts no write.
type Descriptor struct {
	// These fields never change.
	ID        uint32
	TableID   uint32
	TableName string
	KeySchema catalog.KeySchema
	View      catalog.StreamView
	CreatedAt time.Time
	// PreviousLabel is the label of the preceding stream of TableName, which may have expired. It is "" if none is known.
	PreviousLabel string `json:",omitempty"`
	// IsFromTableCreation means that the table had no item before the stream. Releases up to 0.3.0 never set it.
	IsFromTableCreation bool `json:",omitempty"`
	// RestoredAt identifies the last restore in which the stream was enabled, or is 0. It is set before the restored cluster
	// serves, to its first store time or, on FoundationDB, to the restore's version.
	RestoredAt time.Duration `json:",omitempty"`
	// UndoneVersions has, for each restore, the versions between the last that it is known to have kept and its first.
	UndoneVersions []UndoneRange `json:",omitempty"`
	// Incarnation is the number of the last incarnation at which closeAtIncarnation closed the shards, or 0.
	Incarnation kv.Version `json:",omitempty"`

	// Renamings is oldest first. ListShards applies it, so take shard ids only from there.
	Renamings []Renaming `json:",omitempty"`

	// LatestExportTime is the latest time, in Unix seconds, of the exports of the table, or 0.
	LatestExportTime int64 `json:",omitempty"`

	// OpenShards is ordered by Start, and empty once the stream is disabled.
	OpenShards []ShardIdentity
	// NewestShard keeps shard numbers and ids rising.
	NewestShard ShardIdentity
}

// FormatLabel returns the stream's label, which is unique per table name.
func (d *Descriptor) FormatLabel() string {
	return d.CreatedAt.UTC().Format(labelLayout)
}

// IsEnabled reports whether the stream still receives records.
func (d *Descriptor) IsEnabled() bool {
	return len(d.OpenShards) > 0
}

func (d *Descriptor) buildKey() []byte {
	return keys.StreamDescriptor(d.TableName, d.FormatLabel())
}

// ReadDescriptor returns a private copy of a stream's descriptor, or ErrStreamNotFound.
func ReadDescriptor(ctx context.Context, transaction *kv.Transaction, tableName, label string) (*Descriptor, error) {
	descriptor, err := metadata.ReadValue[Descriptor](ctx, transaction, keys.StreamDescriptor(tableName, label))
	if err == nil && descriptor == nil {
		err = ErrStreamNotFound
	}
	return descriptor, err
}

// ListDescriptors returns up to limit streams (all, if limit is 0) of tableName,
// or of every table if it is empty, by table name and then newest first. If
// exclusiveStartKey is not nil, they follow that descriptor key.
func ListDescriptors(ctx context.Context, transaction *kv.Transaction, tableName string, exclusiveStartKey []byte, limit int) ([]*Descriptor, error) {
	listed := kv.PrefixRange(keys.StreamDescriptorPrefix(tableName))
	listed = listed.Intersect(kv.Range{Begin: kv.KeyAfter(exclusiveStartKey), End: kv.MaxKey})
	if listed.IsEmpty() {
		return nil, nil
	}
	return metadata.ReadValues[Descriptor](ctx, transaction, kv.RangeRead{Range: listed, RowLimit: limit})
}

// RecordExport raises the LatestExportTime of each stream of table to unixSeconds.
func RecordExport(ctx context.Context, transaction *kv.Transaction, table *catalog.Table, unixSeconds int64) error {
	descriptors, err := ListDescriptors(ctx, transaction, table.Name, nil, 0)
	for _, descriptor := range descriptors {
		if err == nil && descriptor.TableID == table.ID && descriptor.LatestExportTime < unixSeconds {
			descriptor.LatestExportTime = unixSeconds
			err = metadata.WriteValue(transaction, descriptor.buildKey(), descriptor)
		}
	}
	return err
}

// Enable creates a stream with shardCount shards and sets it on table, which the
// caller must then write.
func Enable(ctx context.Context, transaction *kv.Transaction, table *catalog.Table, streamID uint32, view catalog.StreamView, shardCount int) error {
	earlier, err := ListDescriptors(ctx, transaction, table.Name, nil, 1)
	if err != nil {
		return err
	}
	storedTable, err := transaction.Get(ctx, keys.TableDescriptor(table.Name))
	if err != nil {
		return err
	}
	createdAtMillis, previousLabel := getCurrentTime(transaction.At).UnixMilli(), table.LatestStreamLabel
	if len(earlier) > 0 {
		createdAtMillis, previousLabel = max(createdAtMillis, earlier[0].CreatedAt.UnixMilli()+1), earlier[0].FormatLabel()
	}
	descriptor := &Descriptor{
		ID: streamID, TableID: table.ID, TableName: table.Name, KeySchema: table.KeySchema, View: view,
		CreatedAt: time.UnixMilli(createdAtMillis).UTC(), PreviousLabel: previousLabel,
		NewestShard: ShardIdentity{CreatedAtMillis: createdAtMillis}, IsFromTableCreation: storedTable[0] == nil,
	}
	shardStarts := divideHashRange(0, hashSpaceSize, min(shardCount, MaxOpenShards))
	if err := descriptor.openShards(shardChange{Transaction: transaction}, shardStarts, ""); err != nil {
		return err
	}
	table.Stream = &catalog.Stream{ID: streamID, View: view, ShardStarts: shardStarts}
	table.LatestStreamLabel = descriptor.FormatLabel()
	return metadata.WriteValue(transaction, descriptor.buildKey(), descriptor)
}

// Disable closes every shard of the stream of table, and removes the stream from
// table, which the caller must then write or delete.
func Disable(ctx context.Context, transaction *kv.Transaction, table *catalog.Table) error {
	table.Stream = nil
	return replaceShards(ctx, transaction, table, func(ShardIdentity) ([]uint16, bool) { return nil, true })
}

// Split starts a new shard at each of newStarts, closing the shards that contain
// them, and updates table, which the caller must then write. It ignores hashes
// that already start a shard or would exceed MaxOpenShards.
func Split(ctx context.Context, transaction *kv.Transaction, table *catalog.Table, newStarts []uint16) error {
	oldStarts := table.Stream.ShardStarts
	allStarts := slices.Concat(oldStarts, newStarts[:min(len(newStarts), MaxOpenShards-len(oldStarts))])
	slices.Sort(allStarts)
	table.Stream.ShardStarts = slices.Compact(allStarts)
	childStarts := map[uint16][]uint16{}
	for _, start := range table.Stream.ShardStarts {
		parentStart := oldStarts[findShardIndex(oldStarts, start)]
		childStarts[parentStart] = append(childStarts[parentStart], start)
	}
	return replaceShards(ctx, transaction, table, func(shard ShardIdentity) ([]uint16, bool) {
		return childStarts[shard.Start], len(childStarts[shard.Start]) > 1
	})
}

// PlanUniformSplits returns the new shard starts after which no shard is much
// wider than one of shardCount equal shards.
func PlanUniformSplits(shardStarts []uint16, shardCount int) []uint16 {
	var newStarts []uint16
	for i, start := range shardStarts {
		begin, end := int(start), getShardEnd(shardStarts, i)
		newStarts = append(newStarts, divideHashRange(begin, end, (end-begin)*min(shardCount, MaxOpenShards)/hashSpaceSize)[1:]...)
	}
	return newStarts
}

// maxRolloversPerTransaction staggers the rollover of shards of the same age, so
// that their consumers do not all look for children at once.
const maxRolloversPerTransaction = 32

// RollOver replaces shards that have been open for maxAge, each by one child.
// The hash ranges stay the same, so table does not change and no write aborts.
func RollOver(ctx context.Context, transaction *kv.Transaction, table *catalog.Table, maxAge time.Duration) error {
	dueCount := 0
	return replaceShards(ctx, transaction, table, func(shard ShardIdentity) ([]uint16, bool) {
		if transaction.At.StoreTime-shard.OpenedAt < maxAge {
			return nil, false
		}
		dueCount++
		return []uint16{shard.Start}, dueCount <= maxRolloversPerTransaction
	})
}

// replaceShards closes each open shard of the table's latest stream for which
// planChildren returns true, and opens children at the starts that it returns.
func replaceShards(ctx context.Context, transaction *kv.Transaction, table *catalog.Table, planChildren func(ShardIdentity) ([]uint16, bool)) error {
	descriptor, err := ReadDescriptor(ctx, transaction, table.Name, table.LatestStreamLabel)
	if err == nil {
		err = descriptor.closeAtIncarnation(ctx, transaction)
	}
	if err != nil {
		return err
	}
	return descriptor.replaceShards(shardChange{Transaction: transaction}, planChildren)
}

func (d *Descriptor) replaceShards(change shardChange, planChildren func(ShardIdentity) ([]uint16, bool)) error {
	oldShards, isChanged := d.OpenShards, false
	d.OpenShards = nil
	for _, shard := range oldShards {
		childStarts, shouldClose := planChildren(shard)
		if !shouldClose {
			d.OpenShards = append(d.OpenShards, shard)
			continue
		}
		isChanged = true
		if err := d.closeShard(change, shard, childStarts); err != nil {
			return err
		}
	}
	if !isChanged {
		return nil
	}
	return metadata.WriteValue(change.Transaction, d.buildKey(), d)
}
