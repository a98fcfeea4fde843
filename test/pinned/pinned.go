// Package pinned compares this build's encodings with those in a checked-in file.
//
// A round trip within one build passes after any symmetric change to an encoder
// and its decoder, although existing data is then misread. A pinned file does not.
package pinned

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var updatesFiles = flag.Bool("update", false, "rewrite the pinned encodings; see docs/develop/formats.md")

// Advice ends the message of a failed comparison.
const Advice = "This is a format change. If it is intended, follow docs/develop/formats.md, then run this test with -update."

// Load returns the content of the file at path. With -update, it first writes current there.
func Load(t *testing.T, path, current string) string {
	t.Helper()
	if *updatesFiles {
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(current), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return strings.ReplaceAll(string(content), "\r\n", "\n")
}

// Compare fails the test at the first line on which current differs from the file at path.
func Compare(t *testing.T, path, current string) {
	t.Helper()
	// The appended elements make a missing or an extra line a difference.
	expected := append(strings.Split(Load(t, path, current), "\n"), "(the end)")
	actual := append(strings.Split(current, "\n"), "(the end)")
	for index := range min(len(expected), len(actual)) {
		if actual[index] != expected[index] {
			t.Fatalf("%s:%d differs from this build:\n  pinned %s\n  actual %s\n%s", path, index+1, expected[index], actual[index], Advice)
		}
	}
}
