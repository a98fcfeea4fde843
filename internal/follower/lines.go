package follower

import (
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
)

// LineSink is a Sink that writes one line for each transaction.
type LineSink struct {
	writer io.Writer
	buffer []byte
	// file is nil unless the sink has opened its output.
	file *os.File
	// syncOutput is nil unless writer is a regular file.
	syncOutput func() error
	// outputEnd is the sequence number of the last line that file had when it was opened, or empty.
	outputEnd string
	// cursorPath is empty, or holds a cursor up to which all lines are written, and synced by any syncOutput.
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
	var err error
	if file, isFile := standardOutput.(*os.File); isFile && outputPath == "" {
		err = sink.useStandardOutput(file)
	}
	if err == nil && cursorPath != "" {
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

// useStandardOutput refuses a pipe or a socket, since nothing tells which of its lines the reader has processed.
func (s *LineSink) useStandardOutput(file *os.File) error {
	enlargePipe(file)
	if s.cursorPath == "" {
		return nil
	}
	info, err := file.Stat()
	switch {
	case err != nil:
		return err
	case info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0:
		return errors.New("--cursor-file would skip the lines that the reader of this pipe or socket has not " +
			"processed when it exits; let the reader store each line's Cursor and pass it to --from, or use --output")
	case info.Mode().IsRegular():
		s.syncOutput = file.Sync
	}
	return nil
}

func (s *LineSink) openOutput(path string) (err error) {
	s.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	s.writer, s.syncOutput = s.file, s.file.Sync
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	if cursorInfo, err := os.Stat(s.cursorPath); err == nil && os.SameFile(info, cursorInfo) {
		return fmt.Errorf("%s cannot be both the output and the cursor file", path)
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0) // O_APPEND excludes WriteAt.
	if err != nil {
		return err
	}
	lastCursor, err := recoverOutput(file, info.Size(), s.cursor)
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("continue the output %s: %w", path, err)
	}
	s.cursor = max(s.cursor, lastCursor)
	s.outputEnd, _, _ = strings.Cut(lastCursor, "-")
	return durable.SyncParent(vfs.Default, path)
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
	if s.syncOutput != nil {
		if err := s.syncOutput(); err != nil {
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
