package archive

import (
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestDocumentedCleanupSelectsOnlyTheOldSource(t *testing.T) {
	match := regexp.MustCompile(`grep -rlF (".*") checkpoints`).FindStringSubmatch(laminatest.ReadFile(t, "../../../docs/operate/disaster-recovery.md"))
	if match == nil {
		t.Fatal("the manual has no command that selects the checkpoints of a source")
	}
	pattern, err := strconv.Unquote(match[1])
	laminatest.RequireNoError(t, err)
	directory := t.TempDir()
	location, err := blob.Open(t.Context(), directory)
	laminatest.RequireNoError(t, err)
	sources := []string{"0123456789abcdef", "0123456789abcdef-00000001", "0123456789abcdef-00000002", "fedcba9876543210"}
	for _, source := range sources {
		chain := NewChain(source, kv.ReadVersion{Version: 1})
		laminatest.RequireNoError(t, InitializeLocation(t.Context(), location))
		laminatest.RequireNoError(t, WriteCheckpoint(t.Context(), location, Checkpoint{Chain: chain}))
		content := laminatest.ReadFile(t, filepath.Join(directory, GetCheckpointName(chain.ID)))
		for _, oldSource := range append([]string{""}, sources...) {
			isSelected := strings.Contains(content, strings.ReplaceAll(pattern, "$OLD_SOURCE", oldSource))
			laminatest.RequireEqual(t, "selection of source "+source+" by OLD_SOURCE="+oldSource, isSelected, source == oldSource)
		}
	}
}
