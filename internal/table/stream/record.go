package stream

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// Record is one change as a consumer sees it.
type Record struct {
	Position Position
	// IsExpiry marks a deletion by time to live, which carries a userIdentity.
	IsExpiry bool
	// EventName is INSERT, MODIFY or REMOVE.
	EventName string
	// CreatedAtSeconds is the ApproximateCreationDateTime, in epoch seconds.
	CreatedAtSeconds int64
	SizeBytes        int
	// An image is nil if the item did not exist or the view leaves it out.
	Keys, NewImage, OldImage item.Item
}

// Page is the result of GetRecords.
type Page struct {
	StreamID uint32
	// TableName comes from the stored stream, not from the iterator.
	TableName string
	View      catalog.StreamView
	Records   []Record
	// NextShardIterator is empty at the end of a closed shard.
	NextShardIterator string
	// Lag is the age of the first record, or 0 if there is none.
	Lag time.Duration
	// next is the position after Records.
	next          cursor
	iteratorScope string
	// isFull is true if the page reached its record limit, MaxPageRecords or maxPageBytes.
	isFull bool
	// decoder holds the memory of Records until Release puts it in pool.
	decoder *pageDecoder
	pool    *sync.Pool
}

// Release lets later pages reuse the memory of p.Records. Calling it is optional.
func (p *Page) Release() {
	p.decoder.reset()
	p.pool.Put(p.decoder)
	p.Records, p.decoder = nil, nil
}

// AppendEventID appends the eventID of r in the stream with streamID, 32 hexadecimal digits, to dst.
func (r *Record) AppendEventID(dst []byte, streamID uint32) []byte {
	var id [16]byte
	binary.BigEndian.PutUint32(id[:], streamID)
	copy(id[4:], r.Position[:])
	return hex.AppendEncode(dst, id[:])
}

func getRowKind(row kv.Row) rowKind {
	if len(row.Value) == 0 {
		return 0
	}
	return rowKind(row.Value[0])
}

type recordHeader struct {
	kind       rowKind
	layout     byte
	unixMillis int64
}

func decodeHeader(value []byte) (header recordHeader, rest []byte, err error) {
	if len(value) > 0 && value[0]>>4 != formatVersion {
		return header, nil, corruption.NewVersionError(int(value[0] >> 4))
	}
	if len(value) < 3 || rowKind(value[0]) < rowInsert || rowKind(value[0]) > rowExpire {
		return header, nil, corruption.ErrCorrupt
	}
	unixMillis, rest, err := decodeUvarint(value[2:])
	return recordHeader{rowKind(value[0]), value[1], int64(unixMillis)}, rest, err
}

func decodeUvarint(data []byte) (number uint64, rest []byte, err error) {
	number, size := binary.Uvarint(data)
	if size <= 0 {
		return 0, nil, corruption.ErrCorrupt
	}
	return number, data[size:], nil
}

// recordImages holds the images of the record at recordIndex in a page.
type recordImages struct {
	recordIndex        int
	newImage, oldImage record.Image
}

// pageDecoder turns log rows into records.
type pageDecoder struct {
	keySchema catalog.KeySchema
	records   []Record
	// sizeBytes is the size of records, estimated for chunks that are not loaded.
	sizeBytes int
	// keyAttributes backs the Keys of all records.
	keyAttributes item.Item
	// chunked lists the records that loadChunks has yet to complete.
	chunked []recordImages
	// arena backs the images of all records.
	arena item.Arena
}

// reset keeps the buffers but not the rows that they refer to.
func (d *pageDecoder) reset() {
	clear(d.records)
	clear(d.keyAttributes)
	d.arena.Reset()
	*d = pageDecoder{records: d.records[:0], keyAttributes: d.keyAttributes[:0], arena: d.arena}
}

func (d *pageDecoder) decodeRow(row kv.Row) error {
	header, data, err := decodeHeader(row.Value)
	if err != nil {
		return err
	}
	decoded := Record{
		Position:         getKeyPosition(row.Key),
		IsExpiry:         header.kind == rowExpire,
		EventName:        [...]string{"INSERT", "MODIFY", "REMOVE", "REMOVE"}[header.kind-rowInsert],
		CreatedAtSeconds: header.unixMillis / 1000,
	}
	images := recordImages{recordIndex: len(d.records)}
	keySource := &images.newImage
	switch header.layout {
	case hasNewImage | hasOldImage:
		images.newImage, data, err = record.DecodeImage(&d.arena, data)
		if err == nil {
			images.oldImage, data, err = record.ApplyImageDifference(&d.arena, &images.newImage, data)
		}
	case hasNewImage:
		images.newImage, data, err = record.DecodeImage(&d.arena, data)
	case hasOldImage:
		keySource = &images.oldImage
		images.oldImage, data, err = record.DecodeImage(&d.arena, data)
	default:
		decoded.Keys, data, err = item.DecodePrefix(data)
	}
	if err == nil {
		err = record.ApplyTrailer(data, images.newImage.Item, images.oldImage.Item)
	}
	if err != nil {
		return err
	}
	if decoded.Keys == nil {
		keyOffset := len(d.keyAttributes)
		d.keyAttributes = appendKeyAttributes(d.keyAttributes, d.keySchema, keySource.Inline)
		decoded.Keys = slices.Clip(d.keyAttributes[keyOffset:])
	}
	d.records = append(d.records, decoded)
	if images.newImage.HasChunks() || images.oldImage.HasChunks() {
		d.sizeBytes += decoded.Keys.Size() + estimateImageBytes(&images.newImage) + estimateImageBytes(&images.oldImage)
		d.chunked = append(d.chunked, images)
	} else {
		d.sizeBytes += d.completeRecord(&images)
	}
	return nil
}

// estimateImageBytes counts each chunk as full, so it needs no read. It is exact for an image without chunks.
func estimateImageBytes(image *record.Image) int {
	return image.Inline.Size() + image.GetChunkCount()*int(record.DefaultChunkSize)
}

// completeRecord copies loaded images into their record and returns its size.
func (d *pageDecoder) completeRecord(images *recordImages) int {
	target := &d.records[images.recordIndex]
	target.NewImage, target.OldImage = images.newImage.Item, images.oldImage.Item
	target.SizeBytes = target.Keys.Size() + target.NewImage.Size() + target.OldImage.Size()
	return target.SizeBytes
}

// loadChunks completes the records of large items with one store read.
func (d *pageDecoder) loadChunks(ctx context.Context, store kv.Store, version kv.Version) error {
	var images []*record.Image
	for i := range d.chunked {
		images = append(images, &d.chunked[i].newImage, &d.chunked[i].oldImage)
	}
	if err := record.Load(ctx, store, version, images...); err != nil {
		return err
	}
	for i := range d.chunked {
		d.completeRecord(&d.chunked[i])
	}
	return nil
}
