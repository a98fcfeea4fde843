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
	for _, testCase := range []struct{ content, savedCursor, expectedContent, expectedCursor string }{
		{"", "", "", ""},
		{first[:5], "", "", ""},
		{first + second, formatCursor(1), first + second, formatCursor(2)},
		{first + second[:len(second)-1], "", first, formatCursor(1)},
		{first + second[:1], formatCursor(0), first, formatCursor(1)},
		{first, formatCursor(7), first, formatCursor(7)},
		{"", formatCursor(7), "", formatCursor(7)},
	} {
		path := filepath.Join(t.TempDir(), "feed.jsonl")
		laminatest.RequireNoError(t, os.WriteFile(path, []byte(testCase.content), 0o600))
		if testCase.savedCursor != "" {
			laminatest.RequireNoError(t, os.WriteFile(path+".cursor", []byte(testCase.savedCursor), 0o600))
		}
		sink, err := OpenLineSink(nil, path, "")
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "cursor", sink.GetCursor(), testCase.expectedCursor)
		line := formatLine(8, 1)
		laminatest.RequireNoError(t,
			sink.WriteBatch(Batch{Transactions: [][]byte{[]byte(line)}, Cursor: formatCursor(8)}))
		laminatest.RequireNoError(t, sink.WriteBatch(Batch{Cursor: formatCursor(9)}))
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
