package stream

import (
	"context"
	"errors"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// FindNumberAfter returns the number from which the shards follow shardID. That id may be from
// another restore of the same backup, which has used the same numbers at earlier times.
func (d *Descriptor) FindNumberAfter(ctx context.Context, transaction *kv.Transaction, shardID string) (uint32, error) {
	number, err := ParseShardNumber(shardID)
	if err != nil {
		return 0, err
	}
	if _, err := d.FindShard(ctx, transaction, shardID); !errors.Is(err, ErrShardNotFound) {
		return number + 1, err
	}
	shards, err := d.ListShards(ctx, transaction, ShardNumberRange{End: number + 1}, 0)
	for _, shard := range shards {
		if shard.FormatID() > shardID {
			return shard.Number, nil
		}
	}
	return number + 1, err
}
