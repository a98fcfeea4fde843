// Package index derives and decodes the entries of secondary indexes, and gives
// hot partition values more buckets.
//
// An entry's key holds the index key and the table key. Its value is empty if
// nothing else is projected, formatInline and the other projected attributes,
// or formatPointer if those are large and must be read from the item. A commit-time
// add writes formatTrailer in place of formatInline, and ends the value with a partial trailer.
//
// Entries are a blind difference of the old and new item and are in no conflict
// set, so items that share an index value cannot conflict.
package index

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// The first byte of a non-empty entry value: the format version, then the kind.
const (
	formatInline  = 0x10
	formatPointer = 0x11
	formatTrailer = 0x20
)

// Entry is the stored form of one item in one index.
type Entry = kv.Row

// BuildEntry returns the entry of a loaded record, or false if it has none.
func BuildEntry(table *catalog.Table, index *catalog.Index, stored *record.Record, chunkSize record.ChunkSize) (Entry, bool) {
	var key keyValues
	if !key.extract(index, stored.Item) {
		return Entry{}, false
	}
	entryKey, _ := key.appendEntryKey(nil, table, index, stored.Item, stored.GetBucket(index.ID))
	return Entry{Key: entryKey, Value: appendEntryValue([]byte{}, appendNonKey(nil, table, index, stored.Item), chunkSize)}, true
}

// CanSkipChunks reports whether the partial item of image gives the same entries
// as the loaded item in every index of table, the time-to-live index included.
func CanSkipChunks(table *catalog.Table, image *record.Image, chunkSize record.ChunkSize) bool {
	if !chunkSize.IsSkippable(image) || (table.TimeToLive != nil && image.MayBeChunked(table.TimeToLive.AttributeName)) {
		return false
	}
	mayBeChunked := func(attribute catalog.KeyAttribute) bool { return image.MayBeChunked(attribute.Name) }
	return !slices.ContainsFunc(table.Indexes, func(index *catalog.Index) bool {
		return image.MayBeChunked(index.NonKeyAttributes...) ||
			slices.ContainsFunc(index.KeySchema.Partition, mayBeChunked) || slices.ContainsFunc(index.KeySchema.Sort, mayBeChunked)
	})
}

// IsProjected reports whether the entries of index hold the named attribute.
func IsProjected(table *catalog.Table, index *catalog.Index, name string) bool {
	return index.Projection == catalog.ProjectAll || slices.Contains(index.NonKeyAttributes, name) || isKey(table, index, name)
}

// ProjectsAny reports whether the entries of index hold one of names, none of which is a key attribute.
func ProjectsAny(index *catalog.Index, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		return index.Projection == catalog.ProjectAll || slices.Contains(index.NonKeyAttributes, name)
	})
}

func isKey(table *catalog.Table, index *catalog.Index, name string) bool {
	return index.KeySchema.Contains(name) || table.KeySchema.Contains(name)
}

// Project returns the attributes of it that index holds, or nil if it has no entry.
func Project(table *catalog.Table, index *catalog.Index, it item.Item) item.Item {
	if !new(keyValues).extract(index, it) {
		return nil
	}
	if index.Projection == catalog.ProjectAll {
		return slices.Clone(it)
	}
	// A page keeps the result, so its capacity must not grow with the attribute count of it.
	projected := make(item.Item, 0, min(len(it), maxEntryKeyAttributes+len(index.NonKeyAttributes)))
	for _, attribute := range it {
		if IsProjected(table, index, attribute.Name) {
			projected = append(projected, attribute)
		}
	}
	return projected
}

// appendNonKey appends the projected attributes that the entry's key lacks.
func appendNonKey(dst item.Item, table *catalog.Table, index *catalog.Index, it item.Item) item.Item {
	projectsAll := index.Projection == catalog.ProjectAll
	for _, attribute := range it {
		if (projectsAll || slices.Contains(index.NonKeyAttributes, attribute.Name)) && !isKey(table, index, attribute.Name) {
			dst = append(dst, attribute)
		}
	}
	return dst
}

func appendEntryValue(dst []byte, nonKey item.Item, chunkSize record.ChunkSize) []byte {
	switch {
	case len(nonKey) == 0:
		return dst
	case nonKey.EncodedSize() > chunkSize.GetMaxProjectionSize():
		return append(dst, formatPointer)
	default:
		return item.Append(append(dst, formatInline), nonKey)
	}
}

// decodeEntryValue returns the projected attributes that the entry's key lacks.
func decodeEntryValue(value []byte) (nonKey item.Item, isPointer bool, err error) {
	switch {
	case len(value) == 0:
		return nil, false, nil
	case value[0] == formatPointer:
		return nil, true, nil
	case value[0] == formatInline:
		nonKey, err = item.Decode(value[1:])
		return nonKey, false, err
	case value[0] == formatTrailer:
		nonKey, trailer, err := item.DecodePrefix(value[1:])
		if err != nil {
			return nil, false, err
		}
		return nonKey, false, record.ApplyPartialTrailer(trailer, nonKey, false)
	default:
		return nil, false, corruption.NewVersionError(int(value[0] >> 4))
	}
}

// HoldsProjection reports whether value, that of an entry of index, gives the projection of
// it. After a commit-time add, a right value can differ from the one of BuildEntry.
func HoldsProjection(table *catalog.Table, index *catalog.Index, it item.Item, value []byte) bool {
	expected := appendNonKey(nil, table, index, it)
	actual, isPointer, err := decodeEntryValue(value)
	return err == nil && len(expected) > 0 && (isPointer || actual.Equal(expected))
}

// Decoder parses the entries of one index.
type Decoder struct {
	partitionCount, sortCount, keyCount int

	sortTypes [maxKeyAttributes]item.Type
	// keyNames holds the key attributes' names in the order of an entry's key.
	keyNames [maxEntryKeyAttributes]string
	// nameOrder holds the indexes of keyNames in ascending order of name.
	nameOrder [maxEntryKeyAttributes]uint8
}

// NewDecoder returns a Decoder for index.
func NewDecoder(table *catalog.Table, index *catalog.Index) *Decoder {
	decoder := &Decoder{partitionCount: len(index.KeySchema.Partition), sortCount: len(index.KeySchema.Sort)}
	for i, attribute := range index.KeySchema.Sort {
		decoder.sortTypes[i] = record.GetValueType(attribute)
	}
	names := decoder.keyNames[:0]
	for _, attributes := range [...][]catalog.KeyAttribute{index.KeySchema.Partition, index.KeySchema.Sort, table.KeySchema.Partition, table.KeySchema.Sort} {
		for _, attribute := range attributes {
			if !slices.Contains(names, attribute.Name) {
				names = append(names, attribute.Name)
			}
		}
	}
	decoder.keyCount = len(names)
	for i, name := range names {
		rank := 0
		for _, other := range names {
			if other < name {
				rank++
			}
		}
		decoder.nameOrder[rank] = uint8(i)
	}
	return decoder
}

// DecodeEntry returns the attributes in entry, which they refer to. If isPointer
// is true they are only the keys, and the others must be read from the item.
func (d *Decoder) DecodeEntry(entry Entry) (attributes item.Item, isPointer bool, err error) {
	var valueBuffer [maxEntryKeyAttributes]item.Value
	values, err := keys.DecodeIndexEntry(valueBuffer[:0], entry.Key, d.partitionCount, d.sortTypes[:d.sortCount])
	if err != nil || len(values) != d.keyCount {
		return nil, false, keys.LocateError(corruption.ErrCorrupt, entry.Key)
	}
	var keyBuffer [maxEntryKeyAttributes]item.Attribute
	for rank, i := range d.nameOrder[:d.keyCount] {
		keyBuffer[rank] = item.Attribute{Name: d.keyNames[i], Value: values[i]}
	}
	nonKey, isPointer, err := decodeEntryValue(entry.Value)
	if err != nil {
		return nil, false, keys.LocateError(err, entry.Key)
	}
	return record.Merge(keyBuffer[:d.keyCount], nonKey), isPointer, nil
}
