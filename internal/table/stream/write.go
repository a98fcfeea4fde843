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
)

const formatVersion = 1

// rowKind is the first byte of a log value, format version included.
type rowKind byte

const (
	rowInsert rowKind = formatVersion<<4 + iota
	rowModify
	rowRemove
	rowExpire
	rowEndMarker
	rowTrimMarker
)

// imageForm says how a record stores an image. The layout byte holds the new
// image's form in its high 4 bits and the old image's in its low 4 bits. The key
// attributes are stored only if neither image is formInline.
type imageForm byte

const (
	formAbsent     imageForm = iota
	formInline               // The item's encoding.
	formDifference           // Edits to the inline new image.
	formHead                 // The item's size, and its length-prefixed head.
)

// Image is one state of an item. The zero Image is an item that does not exist.
type Image struct {
	Item item.Item
	// Head is the item's stored head if the item has chunks, else nil. The record
	// then holds Head, and so refers to the same chunks, instead of a copy of Item.
	Head []byte
}

// Change is one item's change. Old and New must differ.
type Change struct {
	Old, New Image
	// PartitionHash is the top 16 bits of the hash of the partition key.
	PartitionHash uint16
	// Ordinal is unique among the changes of one store transaction, and rises in
	// the order in which they were evaluated.
	Ordinal uint16
	// Time is when the change was evaluated.
	Time time.Time
	// IsExpiry marks a deletion by time to live.
	IsExpiry bool
}

// AppendMutations appends the writes that record change in the table's stream,
// if it has one. They are blind and in no conflict set.
func AppendMutations(mutations []kv.Mutation, table *catalog.Table, change *Change) []kv.Mutation {
	stream := table.Stream
	if stream == nil {
		return mutations
	}
	shardStart := stream.ShardStarts[findShardIndex(stream.ShardStarts, change.PartitionHash)]
	position := newUnstampedPosition(change.Ordinal)

	// The key and the value share one allocation of the exact size.
	var scratch [2048]byte
	row := keys.AppendStreamLogKey(scratch[:0], stream.ID, shardStart, position)
	row = appendRecord(row, table, change)
	stored := make([]byte, len(row))
	copy(stored, row)
	key, value := stored[:keys.StreamLogKeySize:keys.StreamLogKeySize], stored[keys.StreamLogKeySize:]
	mutations = append(mutations, setStampedKey(key, value))

	if xxh3.Hash(stored)%recordsPerSample == 0 {
		sample := loadSample{streamID: stream.ID, partitionHash: change.PartitionHash}
		mutations = append(mutations, setStampedKey(keys.LoadSample(position), sample.encode()))
	}
	return mutations
}

// findShardIndex returns the index of the last of shardStarts that is at most partitionHash.
func findShardIndex(shardStarts []uint16, partitionHash uint16) int {
	index, isStart := slices.BinarySearch(shardStarts, partitionHash)
	if isStart {
		return index
	}
	return index - 1
}

func appendRecord(dst []byte, table *catalog.Table, change *Change) []byte {
	kind, keySource := rowModify, change.New.Item
	switch {
	case change.Old.Item == nil:
		kind = rowInsert
	case change.IsExpiry:
		kind, keySource = rowExpire, change.Old.Item
	case change.New.Item == nil:
		kind, keySource = rowRemove, change.Old.Item
	}
	newForm := change.New.chooseForm(table.Stream.View.HasNewImage())
	oldForm := change.Old.chooseForm(table.Stream.View.HasOldImage())
	if newForm == formInline && oldForm == formInline {
		oldForm = formDifference
	}
	dst = append(dst, byte(kind), byte(newForm<<4|oldForm))
	dst = binary.AppendUvarint(dst, uint64(change.Time.UnixMilli()))
	if newForm != formInline && oldForm != formInline {
		var attributes [2]item.Attribute
		dst = item.Append(dst, appendKeyAttributes(attributes[:0], table.KeySchema, keySource))
	}
	dst = appendImage(dst, newForm, change.New, nil)
	return appendImage(dst, oldForm, change.Old, change.New.Item)
}

func (i Image) chooseForm(isInView bool) imageForm {
	switch {
	case !isInView || i.Item == nil:
		return formAbsent
	case i.Head != nil:
		return formHead
	default:
		return formInline
	}
}

func appendImage(dst []byte, form imageForm, image Image, base item.Item) []byte {
	switch form {
	case formInline:
		return item.Append(dst, image.Item)
	case formDifference:
		return item.AppendDifference(dst, base, image.Item)
	case formHead:
		dst = binary.AppendUvarint(dst, uint64(image.Item.Size()))
		return append(binary.AppendUvarint(dst, uint64(len(image.Head))), image.Head...)
	default:
		return dst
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
