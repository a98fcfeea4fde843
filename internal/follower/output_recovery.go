package follower

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
)

const (
	// tailBlockBytes is the unit in which a file is searched from its end.
	tailBlockBytes int64 = 64 << 10
	// maxCursorMemberBytes bounds the end of a line that FindCursor needs.
	maxCursorMemberBytes int64 = 128
)

// outputFile is the part of *os.File that recoverOutput uses.
type outputFile interface {
	io.ReaderAt
	io.WriterAt
	Truncate(size int64) error
	Sync() error
}

// recoverOutput leaves only whole, synced lines in file, and returns the cursor of the last one, or "".
// syncedCursor is the saved cursor, or "". It changes the file only if its last complete line is a transaction,
// and any rest starts like one.
func recoverOutput(file outputFile, size int64, syncedCursor string) (lastCursor string, err error) {
	syncedSize := size // The first cursor is saved before the first line is written.
	if syncedCursor != "" {
		syncedSize, size, err = findLostBlock(file, size, syncedCursor)
		if err != nil {
			return "", err
		}
	}
	wholeSize, err := findLastLineEnd(file, size)
	if err != nil {
		return "", err
	}
	tailStart := max(wholeSize-maxCursorMemberBytes, 0)
	tail := make([]byte, min(wholeSize+int64(len(transactionPrefix)), size)-tailStart)
	if _, err := file.ReadAt(tail, tailStart); err != nil {
		return "", err
	}
	lineEnd, rest := tail[:wholeSize-tailStart], tail[wholeSize-tailStart:]
	lastCursor, isValid := FindCursor(bytes.TrimSuffix(lineEnd, []byte("\n")))
	if (wholeSize > 0 && !isValid) || !strings.HasPrefix(transactionPrefix, string(rest)) {
		return "", errors.New("it does not end with a line of a feed")
	}
	if err := file.Truncate(wholeSize); err != nil {
		return "", err
	}
	if err := rewriteRange(file, syncedSize, wholeSize); err != nil {
		return "", err
	}
	return lastCursor, file.Sync()
}

// rewriteRange writes the bytes [start, end) of file onto themselves. After a failed writeback Linux keeps
// the pages readable but marks them as clean, so a later sync succeeds without them.
func rewriteRange(file outputFile, start, end int64) error {
	buffer := make([]byte, tailBlockBytes)
	for offset := start; offset < end; offset += tailBlockBytes {
		block := buffer[:min(tailBlockBytes, end-offset)]
		if _, err := file.ReadAt(block, offset); err != nil {
			return err
		}
		if bytes.IndexByte(block, 0) >= 0 { // Such a page has left the cache since findLostBlock.
			return fmt.Errorf("the block at offset %d was lost during the recovery; run the command again", offset)
		}
		if _, err := file.WriteAt(block, offset); err != nil {
			return err
		}
	}
	return nil
}

// findLostBlock returns the end of the lines up to syncedCursor, and the offset of the first zero byte after it, or size.
// A power loss can leave zeros in place of any block that was not synced, and no line has a zero byte.
// lostOffset is size for a file without any cursor, which may be another program's.
func findLostBlock(file io.ReaderAt, size int64, syncedCursor string) (syncedSize, lostOffset int64, err error) {
	lostOffset, hasCursor, buffer := size, false, make([]byte, tailBlockBytes+maxCursorMemberBytes)
	for end := size; end > 0; end -= tailBlockBytes {
		// The block is preceded by enough bytes for the cursor of its first line end.
		start := max(end-int64(len(buffer)), 0)
		text := buffer[:end-start]
		if _, err := file.ReadAt(text, start); err != nil {
			return 0, 0, err
		}
		for len(text) > 0 {
			lineStart := bytes.LastIndexByte(text, '\n') + 1
			if index := bytes.IndexByte(text[lineStart:], 0); index >= 0 {
				lostOffset = start + int64(lineStart+index)
			}
			if start+int64(lineStart) <= max(end-tailBlockBytes, 0) {
				break
			}
			text = text[:lineStart-1]
			cursor, isValid := FindCursor(text[max(len(text)-int(maxCursorMemberBytes), 0):])
			if isValid && cursor <= syncedCursor {
				return start + int64(lineStart), lostOffset, nil
			}
			hasCursor = hasCursor || isValid
		}
	}
	if !hasCursor {
		return 0, size, nil
	}
	return 0, lostOffset, nil
}

// findLastLineEnd returns the offset after the last line break in the first size bytes of file, or 0.
func findLastLineEnd(file io.ReaderAt, size int64) (int64, error) {
	buffer := make([]byte, tailBlockBytes)
	for end := size; end > 0; end -= tailBlockBytes {
		start := max(end-tailBlockBytes, 0)
		if _, err := file.ReadAt(buffer[:end-start], start); err != nil {
			return 0, err
		}
		if index := bytes.LastIndexByte(buffer[:end-start], '\n'); index >= 0 {
			return start + int64(index) + 1, nil
		}
	}
	return 0, nil
}
