package follower

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/platform/durable"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

const (
	cursorSaveInterval time.Duration = time.Second
	lineBufferBytes    int           = 1 << 20
	// tailBlockBytes is the unit in which a file is searched from its end.
	tailBlockBytes int64 = 64 << 10
	// maxCursorMemberBytes bounds the end of a line that FindCursor needs.
	maxCursorMemberBytes int64 = 128
)

// LineSink is a Sink that writes one line for each transaction.
type LineSink struct {
	writer io.Writer
	buffer []byte
	// file is nil unless the sink has opened its output.
	file *os.File
	// outputEnd is the sequence number of the last line that file had when it was opened, or empty.
	outputEnd string
	// cursorPath is empty, or holds a cursor up to which all lines are written, and synced if they are in file.
	cursorPath          string
	cursor, savedCursor string
	saveTime            time.Time
	lock                io.Closer
}

// OpenLineSink returns a sink that appends to the file at outputPath or, if that is empty, writes to standardOutput.
// It removes what a crash or a power loss has left incomplete at the file's end. cursorPath may be empty.
func OpenLineSink(standardOutput io.Writer, outputPath, cursorPath string) (*LineSink, error) {
	if cursorPath == "" && outputPath != "" {
		cursorPath = outputPath + ".cursor"
	}
	sink := &LineSink{writer: standardOutput, cursorPath: cursorPath}
	if file, isFile := standardOutput.(*os.File); isFile {
		enlargePipe(file)
	}
	var err error
	if cursorPath != "" {
		err = sink.loadCursor()
	}
	if err == nil && outputPath != "" {
		err = sink.openOutput(outputPath)
	}
	if err != nil {
		return nil, errors.Join(err, sink.closeFiles())
	}
	return sink, nil
}

func (s *LineSink) loadCursor() (err error) {
	s.lock, err = vfs.Default.Lock(s.cursorPath + ".lock")
	if err != nil {
		return fmt.Errorf("lock the cursor file %s, which only one feed may use: %w", s.cursorPath, err)
	}
	content, err := os.ReadFile(s.cursorPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s.cursor = strings.TrimSpace(string(content))
	s.savedCursor = s.cursor
	if _, isValid := stream.ParseFeedCursor(s.cursor); !isValid {
		return fmt.Errorf("%s does not hold a cursor", s.cursorPath)
	}
	return nil
}

// openOutput changes the file only if its last complete line is a transaction, and any rest starts like one.
func (s *LineSink) openOutput(path string) (err error) {
	s.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	s.writer = s.file
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	if cursorInfo, err := os.Stat(s.cursorPath); err == nil && os.SameFile(info, cursorInfo) {
		return fmt.Errorf("%s cannot be both the output and the cursor file", path)
	}
	size, err := s.file.Seek(0, io.SeekEnd)
	if err == nil && s.cursor != "" {
		size, err = findLostBlock(s.file, size, s.cursor)
	}
	if err != nil {
		return err
	}
	wholeSize, err := findLastLineEnd(s.file, size)
	if err != nil {
		return err
	}
	tailStart := max(wholeSize-maxCursorMemberBytes, 0)
	tail := make([]byte, min(wholeSize+int64(len(transactionPrefix)), size)-tailStart)
	if _, err := s.file.ReadAt(tail, tailStart); err != nil {
		return err
	}
	lineEnd, rest := tail[:wholeSize-tailStart], tail[wholeSize-tailStart:]
	cursor, isValid := FindCursor(bytes.TrimSuffix(lineEnd, []byte("\n")))
	if (wholeSize > 0 && !isValid) || !strings.HasPrefix(transactionPrefix, string(rest)) {
		return fmt.Errorf("%s does not end with a line of a feed", path)
	}
	s.cursor = max(s.cursor, cursor)
	s.outputEnd, _, _ = strings.Cut(cursor, "-")
	if err := s.file.Truncate(wholeSize); err != nil {
		return err
	}
	return durable.SyncParent(vfs.Default, path)
}

// findLostBlock returns the offset of the first zero byte after the lines up to syncedCursor, or size.
// A power loss can leave zeros in place of any block that was not synced, and no line has a zero byte.
// The result is size for a file without any cursor, which may be another program's.
func findLostBlock(file io.ReaderAt, size int64, syncedCursor string) (int64, error) {
	lostOffset, hasCursor, buffer := size, false, make([]byte, tailBlockBytes+maxCursorMemberBytes)
	for end := size; end > 0; end -= tailBlockBytes {
		// The block is preceded by enough bytes for the cursor of its first line end.
		start := max(end-int64(len(buffer)), 0)
		text := buffer[:end-start]
		if _, err := file.ReadAt(text, start); err != nil {
			return 0, err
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
				return lostOffset, nil
			}
			hasCursor = hasCursor || isValid
		}
	}
	if !hasCursor {
		return size, nil
	}
	return lostOffset, nil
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

// ReadCursor returns the cursor after the written lines, those of earlier runs included.
func (s *LineSink) ReadCursor(context.Context) (string, error) { return s.cursor, nil }

// Acquire is ReadCursor, since OpenLineSink has taken the lock.
func (s *LineSink) Acquire(ctx context.Context) (string, error) { return s.ReadCursor(ctx) }

// GetPendingCursor returns "", since WriteBatch holds nothing back.
func (s *LineSink) GetPendingCursor() string { return "" }

// WriteBatch writes the batch's lines, and saves its cursor if the last save is old enough. No error is retried.
func (s *LineSink) WriteBatch(ctx context.Context, batch Batch) error {
	if batch.Cursor < s.outputEnd { // Only a replaced cursor can be. A restart relies on the order of the lines.
		return RefusalErrorf("%s already has the transactions up to sequence number %s; to start before that, "+
			"use another --output", s.file.Name(), s.outputEnd)
	}
	if err := s.writeLines(ctx, batch.Transactions); err != nil {
		return &RefusalError{Cause: err}
	}
	s.cursor = batch.Cursor
	if time.Since(s.saveTime) >= cursorSaveInterval {
		if err := s.saveCursor(); err != nil {
			return &RefusalError{Cause: err}
		}
	}
	return nil
}

// writeLines stops at the end of a line when ctx ends, unless the output is blocked.
func (s *LineSink) writeLines(ctx context.Context, transactions [][]byte) error {
	s.buffer = s.buffer[:0]
	for index, transaction := range transactions {
		s.buffer = append(append(s.buffer, transaction...), '\n')
		if index+1 < len(transactions) && len(s.buffer)+len(transactions[index+1]) < lineBufferBytes {
			continue
		}
		if err := s.flushBuffer(ctx); err != nil {
			return err
		}
		s.cursor, _ = FindCursor(transaction)
		s.buffer = s.buffer[:0]
	}
	return nil
}

// flushBuffer abandons a write that outlasts ctx by StopTimeout, since nothing interrupts one on a full pipe.
func (s *LineSink) flushBuffer(ctx context.Context) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	result, buffer := make(chan error, 1), s.buffer
	go func() {
		_, err := s.writer.Write(buffer)
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(StopTimeout):
		s.buffer = nil
		return ctx.Err()
	}
}

func (s *LineSink) saveCursor() error {
	if s.cursorPath == "" || s.cursor == s.savedCursor {
		return nil
	}
	if s.file != nil {
		if err := s.file.Sync(); err != nil {
			s.cursor = s.savedCursor // A later sync may succeed without the lost lines.
			return err
		}
	}
	s.savedCursor, s.saveTime = s.cursor, time.Now()
	return durable.WriteFile(vfs.Default, s.cursorPath, []byte(s.cursor+"\n"))
}

// Close saves the cursor.
func (s *LineSink) Close() error { return errors.Join(s.saveCursor(), s.closeFiles()) }

func (s *LineSink) closeFiles() (err error) {
	if s.file != nil {
		err = s.file.Close()
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}
