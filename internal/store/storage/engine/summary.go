package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// summaryDirectory changes with the encoding of a summary, and with kv.SplitPartition.
	summaryDirectory = "summaries"
	// The summary of a table with fewer than minSavedBlockCount blocks is built again after a restart.
	minSavedBlockCount = 32
	maxSuffixBytes     = 48
	// ownerOverheadBytes estimates the memory of an ownerBounds in the Go heap.
	ownerOverheadBytes = 80
)

// partitionSummary lets a scan within one partition (see kv.SplitPartition) skip a table, or read it late.
type partitionSummary struct {
	// filter has the partitions that have an entry with a suffix.
	filter []byte
	// owners is in key order.
	owners []ownerBounds
}

// ownerBounds describes the suffixes of all entries of one owner, tombstones included.
type ownerBounds struct {
	owner []byte
	// No suffix is below minSuffix. Each is below suffixEnd, unless that is empty.
	minSuffix, suffixEnd []byte
}

// narrowScan returns the part of keys, which are within partition, in which the file may
// have entries. The result may refer to buffers. If the summary is missing, it requests that.
func (f *residentFile) narrowScan(keys kv.Range, owner, partition []byte, buffers *kv.Range) kv.Range {
	summary := f.summary.Load()
	if summary == nil {
		f.owner.requestPart(f, &f.needsSummary)
		return keys
	}
	index, hasOwner := slices.BinarySearchFunc(summary.owners, owner, func(bounds ownerBounds, owner []byte) int {
		return bytes.Compare(bounds.owner, owner)
	})
	if !hasOwner {
		return kv.Range{}
	}
	bounds := &summary.owners[index]
	if !filterPolicy.MayContain(pebble.TableFilter, summary.filter, partition) &&
		(len(bounds.minSuffix) > 0 || !f.mayContainKey(partition)) {
		return kv.Range{}
	}
	buffers.Begin = append(append(buffers.Begin[:0], partition...), bounds.minSuffix...)
	buffers.End = append(append(buffers.End[:0], partition...), bounds.suffixEnd...)
	if len(bounds.suffixEnd) == 0 {
		return keys.Intersect(kv.Range{Begin: buffers.Begin, End: keys.End})
	}
	return keys.Intersect(*buffers)
}

// summaryBuilder takes keys in order. Its result is a list of fields, each with
// its size as a uvarint: the three of each ownerBounds, and then the filter.
type summaryBuilder struct {
	filter                                 pebble.FilterWriter
	encoded                                []byte
	owner, partition, minSuffix, maxSuffix []byte
	// isPartitionAdded means that filter has partition.
	isPartitionAdded bool
}

func appendField(encoded, field []byte) []byte {
	return append(binary.AppendUvarint(encoded, uint64(len(field))), field...)
}

func (b *summaryBuilder) addKey(key []byte) {
	isNewOwner := false
	if len(b.partition) == 0 || !bytes.HasPrefix(key, b.partition) {
		owner, partition := kv.SplitPartition(key)
		if partition == nil {
			return
		}
		isNewOwner = !bytes.Equal(owner, b.owner)
		if isNewOwner {
			b.finishOwner()
			b.owner = append(b.owner[:0], owner...)
		}
		b.partition, b.isPartitionAdded = append(b.partition[:0], partition...), false
	}
	suffix := key[len(b.partition):min(len(key), len(b.partition)+maxSuffixBytes)]
	if len(suffix) > 0 && !b.isPartitionAdded {
		b.filter.AddKey(b.partition)
		b.isPartitionAdded = true
	}
	if isNewOwner || bytes.Compare(suffix, b.minSuffix) < 0 {
		b.minSuffix = append(b.minSuffix[:0], suffix...)
	}
	if isNewOwner || bytes.Compare(suffix, b.maxSuffix) > 0 {
		b.maxSuffix = append(b.maxSuffix[:0], suffix...)
	}
}

func (b *summaryBuilder) finishOwner() {
	if len(b.owner) == 0 {
		return
	}
	suffixEnd := kv.KeyAfter(b.maxSuffix)
	if len(b.maxSuffix) == maxSuffixBytes { // it may be truncated
		suffixEnd = nil
		if bytes.Count(b.maxSuffix, []byte{0xFF}) < maxSuffixBytes {
			suffixEnd = kv.PrefixEnd(b.maxSuffix)
		}
	}
	b.encoded = appendField(appendField(appendField(b.encoded, b.owner), b.minSuffix), suffixEnd)
}

// buildSummary reads all partitioned keys of the file.
func (f *residentFile) buildSummary() error {
	partitionedKeys := kv.Range{Begin: []byte{kv.PartitionedClass}, End: []byte{kv.BucketedClass + 1}}
	cursor, err := f.owner.db.openTableCursor(f.getPath(), partitionedKeys, false)
	if err != nil {
		return err
	}
	builder := summaryBuilder{filter: filterPolicy.NewWriter(pebble.TableFilter)}
	for cursor.readRow() {
		builder.addKey(cursor.Key)
	}
	if err := cursor.close(); err != nil {
		return err
	}
	builder.finishOwner()
	encoded := appendField(builder.encoded, builder.filter.Finish(nil))
	f.installSummary(encoded)
	return f.saveSummaryFile(encoded)
}

func (f *residentFile) installSummary(encoded []byte) {
	f.retainBytes(&encoded)
	readField := func() (field []byte) {
		size, prefixSize := binary.Uvarint(encoded)
		field, encoded = encoded[prefixSize:][:size], encoded[prefixSize:][size:]
		return field
	}
	summary := &partitionSummary{filter: readField()}
	for len(encoded) > 0 {
		summary.owners = append(summary.owners, ownerBounds{summary.filter, readField(), readField()})
		summary.filter = readField()
	}
	f.chargeBytes(ownerOverheadBytes * len(summary.owners))
	f.summary.Store(summary)
}

func (f *residentFile) getSummaryPath() string {
	db := f.owner.db
	return db.fs.PathJoin(db.config.Directory, summaryDirectory, strconv.FormatUint(f.number, 10))
}

// getSummaryChecksum also binds a summary to its table.
func (m *fileMetadata) getSummaryChecksum(encoded []byte) []byte {
	return binary.LittleEndian.AppendUint64(nil, xxh3.HashSeed(encoded, m.fingerprint))
}

// saveSummaryFile neither syncs nor waits for space, since a summary that is lost or torn is built again.
func (f *residentFile) saveSummaryFile(encoded []byte) error {
	db, metadata := f.owner.db, f.metadata.Load()
	if metadata.countBlocks() < minSavedBlockCount || db.IsAbandoned() {
		return nil
	}
	if err := db.config.FS.MkdirAll(db.fs.PathDir(f.getSummaryPath()), 0o755); err != nil {
		return err
	}
	file, err := db.config.FS.Create(f.getSummaryPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(metadata.getSummaryChecksum(encoded), encoded...))
	return errors.Join(err, file.Close())
}

// loadSummaryFile ignores a file that is missing or invalid.
func (f *residentFile) loadSummaryFile(metadata *fileMetadata) {
	const checksumSize = 8
	if metadata.countBlocks() < minSavedBlockCount {
		return
	}
	file, err := f.owner.db.config.FS.Open(f.getSummaryPath())
	if err != nil {
		return
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	encoded := content[min(checksumSize, len(content)):]
	if err == nil && len(encoded) > 0 && bytes.HasPrefix(content, metadata.getSummaryChecksum(encoded)) {
		f.installSummary(encoded)
	}
}

// removeSummaryFile leaves the file to removeOrphanedSummaries if it fails.
func (f *residentFile) removeSummaryFile() {
	if db := f.owner.db; f.summary.Load() != nil && !db.IsAbandoned() {
		_ = db.config.FS.Remove(f.getSummaryPath())
	}
}

// removeOrphanedSummaries deletes the summaries of files that are not in the first view.
// Those that remain are never used.
func (r *residentTables) removeOrphanedSummaries() {
	_ = removeFiles(r.db.config.FS, r.db.fs.PathJoin(r.db.config.Directory, summaryDirectory), func(name string) bool {
		number, _ := strconv.ParseUint(name, 10, 64)
		return r.files[number] == nil
	})
}
