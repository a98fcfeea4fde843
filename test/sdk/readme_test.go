//go:build sdk

package sdk

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// The snippet runs as pasted, except that its program is already built. It uses ports 8100 to 8120.
func TestReadmeClusterSnippet(t *testing.T) {
	readme := strings.ReplaceAll(laminatest.ReadFile(t, "../../README.md"), "\r\n", "\n")
	block := regexp.MustCompile("(?s)```sh\ngo build ./cmd/lamina\n(.*?)```").FindStringSubmatch(readme)
	if block == nil {
		t.Fatal("README.md has no block that starts with `go build ./cmd/lamina`")
	}
	directory := t.TempDir()
	laminatest.RequireNoError(t, os.Symlink(laminatest.BuildProgram(t, "cmd/lamina"), filepath.Join(directory, "lamina")))
	// Without -e, the cluster is stopped even if the benchmark fails.
	output := string(runCommand(t, directory, nil, "bash", "-c", block[1]+"wait"))
	if !strings.Contains(output, ", 0 violations") {
		t.Errorf("the output has no result without violations: %s", output)
	}
}
