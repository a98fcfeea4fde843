package follower

import (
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
		offset, err := findLostBlock(strings.NewReader(content), int64(len(content)), formatCursor(1))
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "offset", offset, int64(strings.LastIndexByte(content, 0)))
	}
}

func TestOutputCannotBeItsOwnCursorFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "feed.jsonl")
	if _, err := OpenLineSink(nil, path, path); err == nil {
		t.Error("the sink opened, expected an error: each saved cursor would replace the lines")
	}
}
