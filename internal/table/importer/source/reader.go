package source

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

const (
	// batchBytes is about one store transaction's worth of items.
	batchBytes     = 192 << 10
	maxRecordBytes = 2 * item.MaxJSONSize
	bufferBytes    = 64 << 10
	// maxZstdWindow is the most that the zstd command accepts by default.
	maxZstdWindow = 128 << 20
)

// record is the text of one item: a line of JSON, or the fields of a CSV row.
type record struct {
	line   int
	text   []byte
	fields []string
	size   int
	// attributeCount and nameBytes describe the attribute names that a CSV row takes from the header.
	attributeCount, nameBytes int
}

// recordFormat splits text into records, and decodes them.
type recordFormat interface {
	// readRecord returns io.EOF after the last record.
	readRecord() (record, error)
	// decodeRecord may run concurrently with itself, and with every readRecord but the first.
	decodeRecord(*decoders, record) (item.Item, error)
}

// Reader reads one file. It is not safe for concurrent use, but its batches are independent.
type Reader struct {
	file    File
	table   *catalog.Table
	stored  storedReader
	closers []io.Closer
	format  recordFormat

	recordCount int64
	err         error // Ends the file; io.EOF if all is well.
}

// storedReader reads a file's bytes as they are stored.
type storedReader struct {
	io.Reader
	ctx       context.Context
	checksum  hash.Hash // nil if there is none to compare with.
	byteCount int64
	// err is the location's failure, as opposed to a fault in the bytes.
	err error
}

func (r *storedReader) Read(buffer []byte) (int, error) {
	length, err := r.Reader.Read(buffer)
	err = cmp.Or(r.ctx.Err(), err)
	r.byteCount += int64(length)
	if r.checksum != nil {
		r.checksum.Write(buffer[:length])
	}
	if err != nil && err != io.EOF { //nolint:errorlint // Only the bare value means the end.
		r.err = err
	}
	return length, err
}

// Open returns a Reader of the items of file, which are for table. The caller closes it.
func Open(ctx context.Context, location blob.Location, file File, options Options, table *catalog.Table) (*Reader, error) {
	if file.Size == 0 && options.Compression != CompressionNone { // Even no text has a compressed form.
		return nil, Errorf("%s is empty, so it was probably truncated. Remove it if it is meant to have no items", file.Name)
	}
	input, err := location.Open(ctx, file.Name, 0, 0)
	if errors.Is(err, blob.ErrNotFound) {
		return nil, Errorf("%s was deleted during the import, or is a symbolic link without a target", file.Name)
	} else if err != nil {
		return nil, err
	}
	r := &Reader{file: file, table: table, stored: storedReader{Reader: input, ctx: ctx}, closers: []io.Closer{input}}
	if file.MD5 != nil {
		r.stored.checksum = md5.New()
	}
	content, err := r.decompress(bufio.NewReaderSize(&r.stored, bufferBytes), options.Compression)
	if err != nil {
		r.Close()
		return nil, r.convertError(err)
	}
	text := newTextReader(ctx, content, options.Format)
	if options.Format == FormatCSV {
		r.format = &csvFormat{fileName: file.Name, text: text, options: options, keyTypes: collectKeyTypes(table), tableKeys: table.KeySchema.ListAttributes()}
	} else {
		r.format = &jsonFormat{fileName: file.Name, text: text}
	}
	return r, nil
}

// signatures has the first bytes of each kind of compressed file.
var signatures = map[Compression]string{CompressionGzip: "\x1f\x8b", CompressionZstd: "\x28\xb5\x2f\xfd"}

func (r *Reader) decompress(stored *bufio.Reader, compression Compression) (io.Reader, error) {
	start, _ := stored.Peek(4) // An error recurs in the next read, or is in r.stored.
	for actual, signature := range signatures {
		if actual != compression && bytes.HasPrefix(start, []byte(signature)) {
			return nil, Errorf("%s is compressed with %s, but InputCompressionType is %s", r.file.Name, actual, compression)
		}
	}
	switch compression {
	case CompressionNone:
		return stored, nil
	case CompressionGzip:
		return gzip.NewReader(stored)
	}
	decoder, err := zstd.NewReader(stored, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindow))
	if err != nil {
		return nil, err
	}
	r.closers = append(r.closers, decoder.IOReadCloser())
	return decoder, nil
}

// Close releases the file.
func (r *Reader) Close() {
	for _, closer := range r.closers {
		closer.Close()
	}
}

// convertError tells a failure of the location from a fault in the file.
func (r *Reader) convertError(err error) error {
	if cause := cmp.Or(r.stored.err, r.stored.ctx.Err()); cause != nil {
		return fmt.Errorf("%s: %w", r.file.Name, cause)
	}
	if _, isDescribed := errors.AsType[*Error](err); isDescribed {
		return err
	}
	return Errorf("%s is truncated or damaged, or InputCompressionType is wrong: %v", r.file.Name, err)
}

// checkEnd returns io.EOF if the whole file is as its listing and its manifest say.
func (r *Reader) checkEnd() error {
	switch file := r.file; {
	case r.stored.err != nil:
		return r.convertError(nil)
	case r.stored.byteCount != file.Size:
		return Errorf("%s changed during the import: it had %d bytes and has %d", file.Name, file.Size, r.stored.byteCount)
	case file.MD5 != nil && !bytes.Equal(r.stored.checksum.Sum(nil), file.MD5):
		return Errorf("%s is damaged: it does not match its md5Checksum in %s", file.Name, fileListName)
	case file.MD5 != nil && r.recordCount != file.ItemCount:
		return Errorf("%s has %d items, but %s says %d", file.Name, r.recordCount, fileListName, file.ItemCount)
	}
	return io.EOF
}

// readRecord returns false once r.err is set.
func (r *Reader) readRecord() (next record, ok bool) {
	if r.err != nil {
		return next, false
	}
	next, err := r.format.readRecord()
	switch err {
	case nil:
		r.recordCount++
	case io.EOF: //nolint:errorlint // Only the bare value means the end.
		r.err = r.checkEnd()
	default:
		r.err = r.convertError(err)
	}
	return next, err == nil
}

// SkipRecords passes over records that an earlier attempt has imported. ReadBatch reports an error.
func (r *Reader) SkipRecords(count int64) {
	for ok := true; ok && r.recordCount < count; {
		_, ok = r.readRecord()
	}
}

// ReadBatch returns the next records, which it does not decode, or io.EOF.
func (r *Reader) ReadBatch() (*Batch, error) {
	batch := &Batch{reader: r}
	for itemBytes := 0; itemBytes < batchBytes; {
		next, ok := r.readRecord()
		if !ok {
			break
		}
		batch.records = append(batch.records, next)
		batch.SizeBytes += int64(next.size)
		itemBytes += next.size + next.nameBytes
	}
	if batch.records == nil {
		return nil, r.err
	}
	return batch, nil
}

// Batch is consecutive records of a file.
type Batch struct {
	// SizeBytes is the size of their text, after decompression.
	SizeBytes int64
	records   []record
	reader    *Reader
}

// CountRecords returns the number of records.
func (b *Batch) CountRecords() int { return len(b.records) }

// NewError returns the *Error for a fault in the record at index.
func (b *Batch) NewError(index int, cause error) error {
	return newRecordError(b.reader.file.Name, b.records[index].line, cause)
}

// DecodeItems returns the item of each record, checked as PutItem would check it.
func (b *Batch) DecodeItems() ([]item.Item, error) {
	var state decoders
	items := make([]item.Item, len(b.records))
	for i, next := range b.records {
		decoded, err := b.reader.format.decodeRecord(&state, next)
		if err == nil {
			err = validateItem(b.reader.table, decoded)
		}
		if err != nil {
			return nil, b.NewError(i, err)
		}
		items[i] = decoded
	}
	return items, nil
}

func validateItem(table *catalog.Table, it item.Item) error {
	if size := it.Size(); size > item.MaxSize {
		return fmt.Errorf("the item has a size of %d bytes; the limit is %d", size, item.MaxSize)
	}
	if err := bind.ValidateKeyAttributes(table.KeySchema, it, true); err != nil {
		return err
	}
	return bind.ValidateIndexKeys(table, nil, it)
}
