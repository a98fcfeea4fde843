package engine

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/beacon-ledger/lamina/internal/platform/durable"
)

const (
	manifestPrefix        = "MANIFEST-"
	manifestWatermarkFile = "watermark"
	maxChunkBytes         = 32 << 10
	// The header of a chunk of a record ends with its type. These two types start a record.
	chunkHeaderBytes              = 7
	fullChunkType, firstChunkType = 1, 2
)

// manifestWatermark describes the synced prefix of a manifest. It is part of the stored format.
type manifestWatermark struct {
	FileNumber, ByteCount uint64
	Checksum              uint32
}

// parseManifestName returns 0 unless name is that of a manifest.
func parseManifestName(name string) (fileNumber uint64) {
	if digits, hasPrefix := strings.CutPrefix(name, manifestPrefix); hasPrefix {
		fileNumber, _ = strconv.ParseUint(digits, 10, 64) // a syntax error gives 0
	}
	return fileNumber
}

// manifestFile stores the watermark within each sync, so before Pebble reports the change or deletes a table for it.
type manifestFile struct {
	*retryingFile
	watermarkPath string
	written       manifestWatermark
	hasSynced     bool
}

func (f *manifestFile) Write(data []byte) (int, error) {
	f.written.ByteCount += uint64(len(data))
	f.written.Checksum = crc32.Update(f.written.Checksum, crc32.IEEETable, data)
	return f.retryingFile.Write(data)
}

// Sync stores no watermark in its first call, after which the marker still names the previous manifest.
func (f *manifestFile) Sync() error {
	err := f.retryingFile.Sync()
	if err == nil && f.hasSynced {
		err = f.filterError(f.fs.retryOperation(f.storeWatermark))
	}
	f.hasSynced = true
	return err
}

func (f *manifestFile) storeWatermark() error {
	file, err := f.fs.OpenReadWrite(f.watermarkPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(durable.WriteWatermark(file, f.written), file.SyncData(), file.Close())
}

// checkManifest returns pebble.ErrCorruption unless the current manifest has every record that was
// synced. Pebble would take the damage for the end of the file, and delete the tables of later records.
func checkManifest(fs vfs.FS, directory string) error {
	watermark, err := durable.ReadWatermark[manifestWatermark](fs, fs.PathJoin(directory, manifestWatermarkFile))
	if err != nil {
		return err
	}
	name, err := atomicfs.ReadMarker(fs, directory, "manifest")
	if err != nil {
		return err
	}
	fileNumber, path := parseManifestName(name), fs.PathJoin(directory, name)
	if fileNumber < watermark.FileNumber {
		return fmt.Errorf("%w: the marker of manifest %d in %s is missing", pebble.ErrCorruption, watermark.FileNumber, directory)
	}
	if name == "" {
		return checkNoTables(fs, directory)
	}
	content, err := durable.ReadFile(fs, path)
	if err != nil {
		return err
	}
	if fileNumber == watermark.FileNumber && (uint64(len(content)) < watermark.ByteCount || crc32.ChecksumIEEE(content[:watermark.ByteCount]) != watermark.Checksum) {
		return fmt.Errorf("%w: the %d bytes of %s do not start with the %d bytes that were synced", pebble.ErrCorruption, len(content), path, watermark.ByteCount)
	}
	// No watermark covers a manifest's first sync, or a manifest of a release up to 0.2.0.
	// That sync has two records, except in the first manifest of a database.
	recordCount, endOffset := measureIntactRecords(content)
	if recordCount < min(fileNumber, 2) || (fileNumber != watermark.FileNumber && hasRecordAfter(content, endOffset)) {
		return fmt.Errorf("%w: the record at offset %d of %s is damaged or missing", pebble.ErrCorruption, endOffset, path)
	}
	return nil
}

func checkNoTables(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, tableSuffix) }) {
		return fmt.Errorf("%w: %s has tables but no marker of a manifest", pebble.ErrCorruption, directory)
	}
	return err
}

// measureIntactRecords describes the records of a manifest before the first invalid one.
func measureIntactRecords(content []byte) (recordCount uint64, endOffset int) {
	for reader := record.NewReader(bytes.NewReader(content), 0); ; recordCount++ {
		payload, err := reader.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, payload)
		}
		if err != nil {
			return recordCount, endOffset
		}
		endOffset = int(reader.Offset())
	}
}

// hasRecordAfter reports whether a record starts after the one at invalidOffset, which proves that this one was synced.
func hasRecordAfter(content []byte, invalidOffset int) bool {
	for offset := invalidOffset + chunkHeaderBytes; offset+chunkHeaderBytes <= len(content); offset++ {
		if chunkType := content[offset+chunkHeaderBytes-1]; chunkType == fullChunkType || chunkType == firstChunkType {
			if _, err := record.NewReader(bytes.NewReader(content[offset:min(len(content), offset+maxChunkBytes)]), 0).Next(); err == nil {
				return true
			}
		}
	}
	return false
}
