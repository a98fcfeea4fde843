package follower

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/stream"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func formatCursor(version kv.Version) string {
	return stream.FeedCursor{Position: stream.GetLastPosition(version)}.String()
}

func formatLine(version kv.Version, size int) string {
	return fmt.Sprintf(`{"Records":["%s"],"Cursor":"%s"}`, strings.Repeat("x", size), formatCursor(version))
}

func TestOutputContinuesAfterItsLastWholeLineOrALaterSavedCursor(t *testing.T) {
	first, second := formatLine(1, 100_000)+"\n", formatLine(2, 200_000)+"\n"
	third, zeros := formatLine(3, 100)+"\n", strings.Repeat("\x00", 4096)
	for _, testCase := range []struct{ content, savedCursor, expectedContent, expectedCursor string }{
		{"", "", "", ""},
		{first[:5], "", "", ""},
		{first + second, formatCursor(1), first + second, formatCursor(2)},
		{first + second[:len(second)-1], "", first, formatCursor(1)},
		{first + second[:1], formatCursor(0), first, formatCursor(1)},
		{first, formatCursor(7), first, formatCursor(7)},
		{"", formatCursor(7), "", formatCursor(7)},
		// A power loss can leave zeros in place of any block that was written after the saved cursor.
		{first + zeros, formatCursor(1), first, formatCursor(1)},
		{zeros + first[len(zeros):] + second, formatCursor(0), "", formatCursor(0)},
		{first + second[:50] + zeros + second[50:] + third, formatCursor(1), first, formatCursor(1)},
		{first + second + third[:50] + zeros + "\n", formatCursor(1), first + second, formatCursor(2)},
		// Damage before the saved cursor is not from a power loss, and costs no later line.
		{zeros + first + second + third, formatCursor(2), zeros + first + second + third, formatCursor(3)},
	} {
		path := filepath.Join(t.TempDir(), "feed.jsonl")
		laminatest.RequireNoError(t, os.WriteFile(path, []byte(testCase.content), 0o600))
		if testCase.savedCursor != "" {
			laminatest.RequireNoError(t, os.WriteFile(path+".cursor", []byte(testCase.savedCursor), 0o600))
		}
		sink, err := OpenLineSink(nil, path, "")
		laminatest.RequireNoError(t, err)
		cursor, err := sink.Acquire(t.Context())
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "cursor", cursor, testCase.expectedCursor)
		line := formatLine(8, 1)
		laminatest.RequireNoError(t,
			sink.WriteBatch(t.Context(), Batch{Transactions: [][]byte{[]byte(line)}, Cursor: formatCursor(8)}))
		laminatest.RequireNoError(t, sink.WriteBatch(t.Context(), Batch{Cursor: formatCursor(9)}))
		laminatest.RequireNoError(t, sink.Close())
		laminatest.RequireEqual(t, "output", laminatest.ReadFile(t, path) == testCase.expectedContent+line+"\n", true)
		laminatest.RequireEqual(t, "saved cursor", laminatest.ReadFile(t, path+".cursor"), formatCursor(9)+"\n")
	}
}

func TestOtherFilesAreRefusedUnchanged(t *testing.T) {
	for _, content := range []string{"notes", "notes\n", formatLine(1, 1) + "\nnotes"} {
		path := filepath.Join(t.TempDir(), "notes")
		laminatest.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, outputError := OpenLineSink(nil, path, "")
		_, cursorError := OpenLineSink(nil, "", path)
		if outputError == nil || cursorError == nil || laminatest.ReadFile(t, path) != content {
			t.Errorf("%q gave the errors %v and %v, expected two and no change", content, outputError, cursorError)
		}
	}
}

func TestBinaryFileIsRefusedUnchangedDespiteASavedCursor(t *testing.T) {
	const content = "\x00\x00image\n\x00"
	path := filepath.Join(t.TempDir(), "image")
	laminatest.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	laminatest.RequireNoError(t, os.WriteFile(path+".cursor", []byte(formatCursor(1)), 0o600))
	if _, err := OpenLineSink(nil, path, ""); err == nil || laminatest.ReadFile(t, path) != content {
		t.Errorf("the error is %v, expected one and no change", err)
	}
}

func TestLostBlockIsFoundAtAnyAlignment(t *testing.T) {
	synced := "\x00" + formatLine(1, 10) + "\n"
	for size := int(tailBlockBytes - 3*maxCursorMemberBytes); size < int(tailBlockBytes+maxCursorMemberBytes); size++ {
		content := synced + formatLine(2, 10) + "\n\x00" + formatLine(3, size) + "\n"
		syncedSize, offset, err := findLostBlock(strings.NewReader(content), int64(len(content)), formatCursor(1))
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "synced size", syncedSize, int64(len(synced)))
		laminatest.RequireEqual(t, "offset", offset, int64(strings.LastIndexByte(content, 0)))
	}
}

func TestOutputCannotBeItsOwnCursorFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "feed.jsonl")
	if _, err := OpenLineSink(nil, path, path); err == nil {
		t.Error("the sink opened, expected an error: each saved cursor would replace the lines")
	}
}

// cachedFile models Linux's page cache: a sync writes only the bytes that were written since the last one.
type cachedFile struct {
	cache, disk []byte
	dirtyRanges [][2]int
}

func (f *cachedFile) ReadAt(data []byte, offset int64) (int, error) {
	return copy(data, f.cache[offset:]), nil
}

func (f *cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.dirtyRanges = append(f.dirtyRanges, [2]int{int(offset), int(offset) + len(data)})
	return copy(f.cache[offset:], data), nil
}

func (f *cachedFile) Truncate(size int64) error {
	f.cache, f.disk = f.cache[:size], f.disk[:size]
	return nil
}

func (f *cachedFile) Sync() error {
	for _, dirty := range f.dirtyRanges {
		copy(f.disk[dirty[0]:], f.cache[dirty[0]:dirty[1]])
	}
	f.dirtyRanges = nil
	return nil
}

func TestLinesOfAFailedSyncReachTheDiskBeforeTheFeedContinues(t *testing.T) {
	for _, synced := range []string{"", formatLine(1, 100_000) + "\n"} {
		lines := synced + formatLine(2, 200_000) + "\n" + formatLine(3, 100) + "\n"
		file := &cachedFile{cache: []byte(lines + transactionPrefix)}
		file.disk = append([]byte(synced), make([]byte, len(file.cache)-len(synced))...)
		cursor, err := recoverOutput(file, int64(len(file.cache)), formatCursor(1))
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "cursor", cursor, formatCursor(3))
		laminatest.RequireEqual(t, "zero bytes on the disk", bytes.Count(file.disk, []byte{0}), 0)
		laminatest.RequireEqual(t, "disk has the lines", string(file.disk) == lines, true)
	}
}

func TestCursorFileIsRefusedForAPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	laminatest.RequireNoError(t, err)
	defer func() { laminatest.RequireNoError(t, errors.Join(reader.Close(), writer.Close())) }()
	directory := t.TempDir()
	cursorPath := filepath.Join(directory, "cursor")
	if _, err := OpenLineSink(writer, "", cursorPath); err == nil || !strings.Contains(err.Error(), "pipe") {
		t.Fatalf("the error is %v, expected a refusal of the pipe", err)
	}
	for _, paths := range [][2]string{{"", ""}, {filepath.Join(directory, "feed.jsonl"), cursorPath}} {
		sink, err := OpenLineSink(writer, paths[0], paths[1])
		laminatest.RequireNoError(t, err)
		laminatest.RequireNoError(t, sink.Close())
	}
}

func TestCursorIsNotSavedWithoutASyncOfRedirectedOutput(t *testing.T) {
	output, err := os.Create(filepath.Join(t.TempDir(), "feed.jsonl"))
	laminatest.RequireNoError(t, err)
	cursorPath := output.Name() + ".cursor"
	sink, err := OpenLineSink(output, "", cursorPath)
	laminatest.RequireNoError(t, err)
	laminatest.RequireNoError(t, sink.WriteBatch(t.Context(), Batch{Cursor: formatCursor(1)}))
	laminatest.RequireNoError(t, output.Close()) // Each later sync fails.
	if err := errors.Join(sink.WriteBatch(t.Context(), Batch{Cursor: formatCursor(2)}), sink.Close()); err == nil {
		t.Error("the sink closed without an error, expected that of the sync")
	}
	laminatest.RequireEqual(t, "saved cursor", laminatest.ReadFile(t, cursorPath), formatCursor(1)+"\n")
}
