package commitlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// checkHeader reports whether content starts with an intact header, and fails if that has another format version.
func checkHeader(content []byte) (isIntact bool, err error) {
	if len(content) < segmentHeaderSize || binary.LittleEndian.Uint32(content[16:]) != crc32.ChecksumIEEE(content[:16]) {
		return false, nil
	}
	if version := binary.LittleEndian.Uint32(content[4:]); version != formatVersion {
		return true, fmt.Errorf("format version %d is not the supported version %d; run a newer release", version, formatVersion)
	}
	return true, nil
}

// CheckFormat returns an error if a segment in directory has a format that this build
// does not know. It changes nothing. Open, which runs only once the node has joined
// its cluster, deals with every other kind of failure.
func CheckFormat(fs vfs.FS, directory string) error {
	names, _ := fs.List(directory)
	for _, name := range names {
		if !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		path := fs.PathJoin(directory, name)
		file, err := fs.Open(path)
		if err != nil {
			continue
		}
		header := make([]byte, segmentHeaderSize)
		size, _ := file.ReadAt(header, 0)
		_ = file.Close() // It was only read.
		if _, err := checkHeader(header[:size]); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}
