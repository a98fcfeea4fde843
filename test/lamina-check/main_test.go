package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestVerdictOnSavedHistory(t *testing.T) {
	for _, c := range []struct {
		content, expectedOutput string
		isValid                 bool
	}{
		{`{"format":1,"complete":true}`, "PASS  service resumes", true},
		{`{"format":1,"complete":false}`, "FAIL  service resumes", false},
		{`{"format":2}`, "format 2, expected 1", false},
	} {
		path := filepath.Join(t.TempDir(), "history.jsonl")
		if err := os.WriteFile(path, []byte(c.content), 0o600); err != nil {
			t.Fatal(err)
		}
		var output strings.Builder
		command := newCommand()
		command.SetArgs([]string{"--input", path})
		command.SetOut(&output)
		command.SetErr(&output)
		if err := command.Execute(); (err == nil) != c.isValid || !strings.Contains(output.String(), c.expectedOutput) {
			t.Errorf("history %s gave error %v and output %q, expected %q", c.content, err, output.String(), c.expectedOutput)
		}
	}
}
