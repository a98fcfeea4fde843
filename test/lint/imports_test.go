package gorules

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

const (
	internalDirectory    = "../../internal"
	internalImportPrefix = "github.com/beacon-ledger/lamina/internal/"
)

// layers has every directory of internal/. Non-test code imports only its own directory and later ones.
// The depguard rules in .golangci.yml also forbid some of these imports.
var layers = []string{
	"bench", "follower", "localcluster", "admin", "status", "restore", "api", "partiql", "table",
	"backup", "bulk", "jobs", "blob", "metadata", "store", "admission", "calltrace", "heartbeat",
	"expr", "keys", "item", "kv", "rpc", "pki", "eventloop", "platform", "base",
}

// It parses the files, since `go list` omits those of other build tags and systems.
func TestImportsPointToLowerLayers(t *testing.T) {
	laminatest.RequireNoError(t, filepath.WalkDir(internalDirectory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		layerIndex := findLayerIndex(t, strings.TrimPrefix(path, internalDirectory+"/"))
		for _, declaration := range file.Imports {
			importedPath, isInternal := strings.CutPrefix(strings.Trim(declaration.Path.Value, `"`), internalImportPrefix)
			if isInternal && findLayerIndex(t, importedPath) < layerIndex {
				t.Errorf("%s imports internal/%s, which is in a higher layer than %s", path, importedPath, layers[layerIndex])
			}
		}
		return nil
	}))
}

func findLayerIndex(t *testing.T, relativePath string) int {
	directory, _, _ := strings.Cut(relativePath, "/")
	index := slices.Index(layers, directory)
	if index < 0 {
		t.Fatalf("add internal/%s to layers and to docs/develop/contributing.md", directory)
	}
	return index
}
