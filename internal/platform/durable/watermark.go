package durable

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A watermark is a file that records how much of a log is durable. The log alone cannot tell:
// a truncation, an older copy and a damaged last record all look like an interrupted append.
//
// Stored format: the fields of a fixed-size value, then their CRC-32, all little-endian. That is
// less than a sector, so a power loss during an overwrite leaves the old or the new value.

// WriteWatermark overwrites the watermark in file with value. It does not sync.
func WriteWatermark(file vfs.File, value any) error {
	content, err := binary.Append(nil, binary.LittleEndian, value)
	if err == nil {
		_, err = file.WriteAt(binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content)), 0)
	}
	return err
}

// ReadWatermark returns the value at path. A missing or damaged file proves nothing, and gives the zero value.
func ReadWatermark[T any](fs vfs.FS, path string) (value T, err error) {
	content, err := ReadFile(fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return value, nil
	}
	size := binary.Size(value)
	if err == nil && len(content) >= size+crc32.Size && crc32.ChecksumIEEE(content[:size]) == binary.LittleEndian.Uint32(content[size:]) {
		_, err = binary.Decode(content, binary.LittleEndian, &value)
	}
	return value, err
}

// ReadFile returns the content of the file at path.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}
