package stream

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// ErrShardNotFound means that a shard never existed or was trimmed entirely.
var ErrShardNotFound = errors.New("stream: shard not found")

// ShardIdentity names a shard. The short JSON names keep a Descriptor with
// MaxOpenShards within the store's value limit.
type ShardIdentity struct {
	// Number and CreatedAtMillis never fall within a stream, so shard ids sort by Number.
	Number          uint32 `json:"n"`
	CreatedAtMillis int64  `json:"t"`
	// Start is the shard's lowest partition hash.
	Start uint16 `json:"h"`
	// OpenedAt is a store time.
	OpenedAt time.Duration `json:"s"`
}

// FormatID returns the ShardId. Consumers parse its middle field as a time.
func (s ShardIdentity) FormatID() string {
	return fmt.Sprintf("shardId-%020d-%08x", s.CreatedAtMillis, s.Number)
}

// ParseShardNumber returns the Number in a ShardId.
func ParseShardNumber(shardID string) (uint32, error) {
	number, err := strconv.ParseUint(shardID[strings.LastIndexByte(shardID, '-')+1:], 16, 31)
	if err != nil {
		return 0, ErrShardNotFound
	}
	return uint32(number), nil
}

// ShardNumberRange is the interval [Begin, End) of shard numbers.
type ShardNumberRange struct {
	Begin, End uint32
}

// GetAllShardNumbers returns the interval that holds every shard.
func GetAllShardNumbers() ShardNumberRange {
	return ShardNumberRange{End: math.MaxUint32}
}

// Shard is a shard with its lineage. It is stored as one or two events under
// versionstamped keys: the opening, and then the closing.
type Shard struct {
	ShardIdentity
	ParentID string `json:",omitempty"`
	// Children is nil while the shard is open.
	Children *ShardNumberRange `json:",omitempty"`
	// Every record lies in [First, Last). Last, the position of the end marker,
	// is set only if the shard is closed.
	First, Last Position `json:"-"`
}

// IsClosed reports whether the shard receives no more records.
func (s *Shard) IsClosed() bool {
	return s.Children != nil
}

// In the transaction that replaces a shard, the parent ends before its children start.
// Stored format: the ordinals are in keys and sequence numbers.
const (
	closingOrdinal = 0
	openingOrdinal = 1
)

// shardChange is a transaction that opens or closes shards.
type shardChange struct {
	*kv.Transaction
	// pastPosition, unless it is zero, replaces the position of the transaction's commit.
	pastPosition Position
}

// writeRow takes a key that ends in an unstamped position.
func (c shardChange) writeRow(key, value []byte) {
	if c.pastPosition == (Position{}) {
		c.Write(setStampedKey(key, value))
		return
	}
	copy(key[len(key)-len(Position{}):], c.pastPosition[:kv.VersionstampSize])
	c.Write(kv.Set(key, value))
}

func (d *Descriptor) openShards(change shardChange, starts []uint16, parentID string) error {
	for _, start := range starts {
		d.NewestShard = ShardIdentity{
			Number:          d.NewestShard.Number + 1,
			CreatedAtMillis: max(d.NewestShard.CreatedAtMillis, getCurrentTime(change.At).UnixMilli()),
			Start:           start,
			OpenedAt:        change.At.StoreTime,
		}
		d.OpenShards = append(d.OpenShards, d.NewestShard)
		if err := d.writeShardEvent(change, openingOrdinal, Shard{ShardIdentity: d.NewestShard, ParentID: parentID}); err != nil {
			return err
		}
	}
	return nil
}

func (d *Descriptor) closeShard(change shardChange, shard ShardIdentity, childStarts []uint16) error {
	markerKey := keys.AppendStreamLogKey(nil, d.ID, shard.Start, newUnstampedPosition(closingOrdinal))
	change.writeRow(markerKey, []byte{byte(rowEndMarker)})
	firstChild := d.NewestShard.Number + 1
	children := &ShardNumberRange{Begin: firstChild, End: firstChild + uint32(len(childStarts))}
	if err := d.writeShardEvent(change, closingOrdinal, Shard{ShardIdentity: shard, Children: children}); err != nil {
		return err
	}
	return d.openShards(change, childStarts, shard.FormatID())
}

func (d *Descriptor) writeShardEvent(change shardChange, ordinal uint16, event Shard) error {
	value, err := metadata.EncodeValue(event)
	if err == nil {
		change.writeRow(keys.ShardEvent(d.ID, event.Number, newUnstampedPosition(ordinal)), value)
	}
	return err
}

func (d *Descriptor) getShardEventRange(numbers ShardNumberRange) kv.Range {
	return kv.Range{Begin: keys.ShardEvent(d.ID, numbers.Begin, Position{}), End: keys.ShardEvent(d.ID, numbers.End, Position{})}
}

// ListShards returns up to limit of the shards in numbers (all, if limit is 0), in order.
func (d *Descriptor) ListShards(ctx context.Context, transaction *kv.Transaction, numbers ShardNumberRange, limit int) ([]*Shard, error) {
	if numbers.Begin >= numbers.End {
		return nil, nil
	}
	rows, err := metadata.ReadRows(ctx, transaction, kv.RangeRead{Range: d.getShardEventRange(numbers), RowLimit: 2 * limit})
	if err != nil {
		return nil, err
	}
	var shards []*Shard
	for _, row := range rows {
		event, err := metadata.DecodeValue[Shard](row.Value)
		switch {
		case err != nil:
			return nil, err
		case !event.IsClosed() && len(shards) == limit && limit > 0:
			return shards, nil
		case !event.IsClosed():
			event.First = getKeyPosition(row.Key)
			d.applyRenamings(event)
			shards = append(shards, event)
		case len(shards) > 0 && shards[len(shards)-1].Number == event.Number:
			shard := shards[len(shards)-1]
			shard.Children, shard.Last = event.Children, getKeyPosition(row.Key)
		default:
			return nil, fmt.Errorf("%w: shard event %x has no opening", corruption.ErrCorrupt, row.Key)
		}
	}
	return shards, nil
}

// FindShard returns the shard with shardID, or ErrShardNotFound.
func (d *Descriptor) FindShard(ctx context.Context, transaction *kv.Transaction, shardID string) (*Shard, error) {
	number, err := ParseShardNumber(shardID)
	if err != nil {
		return nil, err
	}
	shard, err := d.readShard(ctx, transaction, number)
	if err == nil && shard.FormatID() != shardID {
		return nil, ErrShardNotFound
	}
	return shard, err
}

func (d *Descriptor) readShard(ctx context.Context, transaction *kv.Transaction, number uint32) (*Shard, error) {
	shards, err := d.ListShards(ctx, transaction, ShardNumberRange{Begin: number, End: number + 1}, 1)
	if err != nil {
		return nil, err
	}
	if len(shards) == 0 {
		return nil, ErrShardNotFound
	}
	return shards[0], nil
}

// getLogRange returns the positions [begin, end) of the log at shardStart.
func (d *Descriptor) getLogRange(shardStart uint16, begin, end Position) kv.Range {
	bounds := keys.AppendStreamLogKey(make([]byte, 0, 2*keys.StreamLogKeySize), d.ID, shardStart, begin)
	bounds = keys.AppendStreamLogKey(bounds, d.ID, shardStart, end)
	return kv.Range{Begin: bounds[:keys.StreamLogKeySize:keys.StreamLogKeySize], End: bounds[keys.StreamLogKeySize:]}
}
