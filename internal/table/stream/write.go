package stream

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

const formatVersion = 1

// rowKind is the first byte of a log value, format version included.
type rowKind byte

// Stored format: the first byte of a row.
const (
	rowInsert     rowKind = formatVersion<<4 + 0
	rowModify     rowKind = formatVersion<<4 + 1
	rowRemove     rowKind = formatVersion<<4 + 2
	rowExpire     rowKind = formatVersion<<4 + 3
	rowEndMarker  rowKind = formatVersion<<4 + 4
	rowTrimMarker rowKind = formatVersion<<4 + 5
)

// The bits of the layout byte. With both, the old image is a difference from the
// new one. With neither, the record holds the key attributes.
// Stored format: the second byte of a record.
const (
	hasNewImage = 1 << 0
	hasOldImage = 1 << 1
)

// Change is one item's change. Old and New must differ.
type Change struct {
	// A chunked image is recorded by reference to its chunks.
	Old, New *record.Image
	// PartitionHash is the top 16 bits of the hash of the partition key.
	PartitionHash uint16
	// Ordinal comes from the store transaction's Ordinals.
	Ordinal uint16
	// Time comes from GetChangeTime.
	Time time.Time
	// IsExpiry marks a deletion by time to live.
	IsExpiry bool
	// Add is the zero Add unless the change is a commit-time add.
	Add record.Add
}

// getCurrentTime returns the store's clock. at.WallTime is only a lower bound, which
// can be the backup's time after each restore of that backup.
func getCurrentTime(at kv.ReadVersion) time.Time { return at.WallTime.Add(at.WallTimeLag) }

// maxChangeTimeLead is how far a record's time can follow the wall time of its commit.
const maxChangeTimeLead = kv.TransactionLifetime

// GetChangeTime returns the time for a change that is evaluated now, at a
// possibly stale version. It is the node's clock, so that it follows the request, limited to the interval
// in which the store's clock allows the commit. So it is from kv.MaxCommitDelay before the commit to maxChangeTimeLead after.
func GetChangeTime(at kv.ReadVersion) time.Time {
	storeClock := getCurrentTime(at)
	return storeClock.Add(min(max(time.Since(storeClock), 0), maxChangeTimeLead))
}

// AppendMutations appends the writes that record change in the table's stream,
// if it has one. They are blind and in no conflict set.
func AppendMutations(mutations []kv.Mutation, arena *keys.Arena, table *catalog.Table, change *Change) []kv.Mutation {
	stream := table.Stream
	if stream == nil {
		return mutations
	}
	shardStart := stream.ShardStarts[findShardIndex(stream.ShardStarts, change.PartitionHash)]
	position := newUnstampedPosition(change.Ordinal)

	const maxHeaderSize = keys.StreamLogKeySize + 16
	row := keys.AppendStreamLogKey(arena.Reserve(maxHeaderSize+change.New.Inline.EncodedSize()), stream.ID, shardStart, position)
	row, pageBytes := appendRecord(row, table, change)
	stored := arena.Retain(change.Add.AppendTrailer(row))
	key, value := stored[:keys.StreamLogKeySize:keys.StreamLogKeySize], stored[keys.StreamLogKeySize:]
	mutation := setStampedKey(key, value)
	mutation.AddNumber = change.Add.Number
	mutations = append(mutations, mutation)

	if count := drawSampleCount(max(pageBytes, len(stored)), xxh3.Hash(stored)); count > 0 {
		sample := loadSample{stream.ID, SampledRecord{change.PartitionHash, count}}
		mutations = append(mutations, setStampedKey(keys.LoadSample(position), sample.encode()))
	}
	return mutations
}

// BoundSize returns at least the kv.Mutation.Size of what AppendMutations appends for change, whose images have no chunks.
func BoundSize(change *Change) int {
	// An edit of the difference has a uvarint beside the old attribute. overheadSize covers the headers and a load sample.
	const maxEditSize, overheadSize int = 3, 256
	oldItem, newItem := change.Old.Inline, change.New.Inline
	imageSize := oldItem.EncodedSize() + newItem.EncodedSize() + maxEditSize*(len(oldItem)+len(newItem))
	return imageSize + len(change.Add.SetFields) + overheadSize
}

// findShardIndex returns the index of the last of shardStarts that is at most partitionHash.
func findShardIndex(shardStarts []uint16, partitionHash uint16) int {
	index, isStart := slices.BinarySearch(shardStarts, partitionHash)
	if isStart {
		return index
	}
	return index - 1
}

// appendRecord also returns the size with which the decoded record counts towards maxPageBytes.
func appendRecord(dst []byte, table *catalog.Table, change *Change) (row []byte, pageBytes int) {
	kind, keySource := rowModify, change.New
	switch {
	case !change.Old.Exists():
		kind = rowInsert
	case change.IsExpiry:
		kind, keySource = rowExpire, change.Old
	case !change.New.Exists():
		kind, keySource = rowRemove, change.Old
	}
	var attributes [2]item.Attribute
	key := appendKeyAttributes(attributes[:0], table.KeySchema, keySource.Inline)
	var layout byte
	pageBytes = key.Size()
	if change.New.Exists() && table.Stream.View.HasNewImage() {
		layout, pageBytes = layout|hasNewImage, pageBytes+estimateImageBytes(change.New)
	}
	if change.Old.Exists() && table.Stream.View.HasOldImage() {
		layout, pageBytes = layout|hasOldImage, pageBytes+estimateImageBytes(change.Old)
	}
	dst = binary.AppendUvarint(append(dst, byte(kind), layout), uint64(change.Time.UnixMilli()))
	switch layout {
	case hasNewImage | hasOldImage:
		return record.AppendImageDifference(record.AppendImage(dst, change.New), change.New, change.Old), pageBytes
	case hasNewImage:
		return record.AppendImage(dst, change.New), pageBytes
	case hasOldImage:
		return record.AppendImage(dst, change.Old), pageBytes
	default:
		return item.Append(dst, key), pageBytes
	}
}

// appendKeyAttributes appends the table key attributes of source, in name order.
func appendKeyAttributes(dst item.Item, keySchema catalog.KeySchema, source item.Item) item.Item {
	names := append(make([]string, 0, 2), keySchema.Partition[0].Name)
	if len(keySchema.Sort) > 0 {
		names = append(names[:0], min(names[0], keySchema.Sort[0].Name), max(names[0], keySchema.Sort[0].Name))
	}
	for _, name := range names {
		value, _ := source.Get(name)
		dst = append(dst, item.Attribute{Name: name, Value: value})
	}
	return dst
}
