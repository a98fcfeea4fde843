//go:build deploy

package deploy

import (
	"debug/buildinfo"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// relativeLink matches the path of a Markdown link that has no scheme.
var relativeLink = regexp.MustCompile(`\]\(([^):#\s]+)(?:#[^)]*)?\)`)

func TestArchiveHasNoticesAndWorkingLinks(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("OUTPUT_DIRECTORY", directory)
	runCommand(t, "deploy/build-release", "test", runtime.GOOS+"/"+runtime.GOARCH)
	name := "lamina-test-" + runtime.GOOS + "-" + runtime.GOARCH
	runCommand(t, "tar", "-xzf", filepath.Join(directory, name+".tar.gz"), "-C", directory)
	root := filepath.Join(directory, name)

	build, err := buildinfo.ReadFile(filepath.Join(root, "lamina"))
	laminatest.RequireNoError(t, err)
	notices := laminatest.ReadFile(t, filepath.Join(root, "THIRD_PARTY_NOTICES"))
	for _, module := range build.Deps {
		if !strings.Contains(notices, "\n"+module.Path+" "+module.Version+": ") {
			t.Errorf("the notices lack the linked module %s %s", module.Path, module.Version)
		}
	}

	linkCount := 0
	laminatest.RequireNoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		for _, link := range relativeLink.FindAllStringSubmatch(laminatest.ReadFile(t, path), -1) {
			linkCount++
			if _, err := os.Stat(filepath.Join(filepath.Dir(path), link[1])); err != nil {
				t.Errorf("%s links to %s, which is not in the archive", strings.TrimPrefix(path, root), link[1])
			}
		}
		return nil
	}))
	if linkCount == 0 || len(build.Deps) == 0 {
		t.Errorf("the archive has %d links and %d modules, expected some of each", linkCount, len(build.Deps))
	}
}
