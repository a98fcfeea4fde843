// Package laminatest builds the programs of this checkout and runs them as real
// processes, for black-box tests. The test package's TestMain must call RunTests.
package laminatest

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

var (
	outputDirectory string
	// builds maps a package directory to the func() error that builds it once.
	builds sync.Map
)

// RunTests runs m and then removes the executables that it built. The test
// binary exits with the result of m when TestMain returns.
func RunTests(m *testing.M) {
	var err error
	outputDirectory, err = os.MkdirTemp("", "lamina-build-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(outputDirectory)
	m.Run()
}

// BuildLamina returns the path of the lamina executable.
func BuildLamina(t *testing.T) string { return BuildProgram(t, "cmd/lamina") }

// BuildProgram returns the path of the executable of packageDirectory, which is
// relative to the module root. The first call builds it.
func BuildProgram(t *testing.T, packageDirectory string) string {
	t.Helper()
	if outputDirectory == "" {
		t.Fatal("TestMain must call laminatest.RunTests")
	}
	executable := filepath.Join(outputDirectory, packageDirectory)
	build, _ := builds.LoadOrStore(packageDirectory, sync.OnceValue(func() error { return compilePackage(packageDirectory, executable) }))
	RequireNoError(t, build.(func() error)())
	return executable
}

func compilePackage(packageDirectory, executable string) error {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return fmt.Errorf("go env GOMOD: %w", err)
	}
	moduleRoot := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	// The test cache tracks only the files that this process opens. Listing the
	// program's sources makes a change to them invalidate a cached result.
	for _, directory := range []string{filepath.Dir(packageDirectory), "internal"} {
		if err := filepath.WalkDir(filepath.Join(moduleRoot, directory), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	if output, err := exec.Command("go", "build", "-o", executable, filepath.Join(moduleRoot, packageDirectory)).CombinedOutput(); err != nil {
		return fmt.Errorf("go build %s: %w\n%s", packageDirectory, err, output)
	}
	return nil
}
