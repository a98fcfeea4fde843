package stream

import (
	"context"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// A restore closes the open shards, and consumers then finish them. If a second restore has more of their
// records, they need new ids. So do their descendants, or a consumer would end with an item's older record.

// VersionRange is the versions from Min to Max.
type VersionRange struct{ Min, Max kv.Version }

// Renaming replaces the time in the ids of consecutive shards. Their events and records are unchanged.
// Stored format: its JSON.
type Renaming struct {
	Numbers         ShardNumberRange
	CreatedAtMillis int64
	// RestoredAt identifies the restore, as in Descriptor.
	RestoredAt time.Duration
}

// RenameShards gives new ids to the first shard of a stream that was open at a version in cuts, and
// to all later shards. A repeated call with the same restoredAt changes nothing.
func RenameShards(
	ctx context.Context, transaction *kv.Transaction, tableName, label string, cuts []VersionRange, restoredAt time.Duration,
) (isRenamed bool, err error) {
	d, err := ReadDescriptor(ctx, transaction, tableName, label)
	if err != nil || slices.ContainsFunc(d.Renamings, func(done Renaming) bool { return done.RestoredAt == restoredAt }) {
		return err == nil, err
	}
	shards, err := d.ListShards(ctx, transaction, GetAllShardNumbers(), 0)
	index := slices.IndexFunc(shards, func(shard *Shard) bool { return slices.ContainsFunc(cuts, shard.wasOpenIn) })
	if index < 0 {
		return false, err
	}
	d.NewestShard.CreatedAtMillis = max(d.NewestShard.CreatedAtMillis+1, getCurrentTime(transaction.At).UnixMilli())
	numbers := ShardNumberRange{Begin: shards[index].Number, End: d.NewestShard.Number + 1}
	d.Renamings = append(d.Renamings, Renaming{numbers, d.NewestShard.CreatedAtMillis, restoredAt})
	return true, metadata.WriteValue(transaction, d.buildKey(), d)
}

func (s *Shard) wasOpenIn(versions VersionRange) bool {
	return s.First.GetVersion() <= versions.Max && (!s.IsClosed() || s.Last.GetVersion() > versions.Min)
}

// applyRenamings updates the ids in a stored shard.
func (d *Descriptor) applyRenamings(shard *Shard) {
	for _, renaming := range d.Renamings {
		if renaming.Numbers.contains(shard.Number) {
			shard.CreatedAtMillis = renaming.CreatedAtMillis
		}
		if number, err := ParseShardNumber(shard.ParentID); err == nil && renaming.Numbers.contains(number) {
			shard.ParentID = ShardIdentity{Number: number, CreatedAtMillis: renaming.CreatedAtMillis}.FormatID()
		}
	}
}

func (r ShardNumberRange) contains(number uint32) bool { return r.Begin <= number && number < r.End }
