package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

var backupSourcePattern = regexp.MustCompile(`\(source ([0-9a-f-]+)\)`)

// readDevBackupSource runs `lamina dev` until it has saved a new table, and returns its backup source.
func readDevBackupSource(t *testing.T, directory string, arguments ...string) (source string) {
	t.Helper()
	server, endpoint := startDev(t, directory, arguments...)
	tableName := `"TableName":"table-` + filepath.Base(t.TempDir()) + `"`
	callAPI(t, endpoint, "CreateTable", "", `{`+tableName+`,"BillingMode":"PAY_PER_REQUEST",
		"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}],"KeySchema":[{"AttributeName":"id","KeyType":"HASH"}]}`)
	callAPI(t, endpoint, "UpdateContinuousBackups", "", `{`+tableName+`,"PointInTimeRecoverySpecification":{"PointInTimeRecoveryEnabled":true}}`)
	laminatest.WaitUntil(t, "a restorable time of the new table", func() error {
		response, _ := callAPI(t, endpoint, "DescribeContinuousBackups", "", `{`+tableName+`}`)
		if !strings.Contains(response, "LatestRestorableDateTime") {
			return errors.New(response)
		}
		output, _ := newProcess(t.Context(), "status", "--data-dir", directory).CombinedOutput() // A warning sets the exit code.
		match := backupSourcePattern.FindSubmatch(output)
		if match == nil {
			return errors.New(string(output))
		}
		source = string(match[1])
		return nil
	})
	laminatest.RequireNoError(t, server.stopWithSignal(syscall.SIGTERM))
	return source
}

func copyToTempDir(t *testing.T, directory string) string {
	t.Helper()
	copied := t.TempDir()
	laminatest.RequireNoError(t, exec.CommandContext(t.Context(), "cp", "-a", directory+"/.", copied).Run())
	return copied
}

func TestOnlyOriginalDevKeepsItsSourceInAMovedBackup(t *testing.T) {
	t.Parallel()
	original := t.TempDir()
	expected := readDevBackupSource(t, original)
	copied, copiedByOldRelease := copyToTempDir(t, original), copyToTempDir(t, original)
	laminatest.RequireNoError(t, os.RemoveAll(filepath.Join(copiedByOldRelease, devOriginFile)))
	movedLocation := "--backup-url=" + copyToTempDir(t, filepath.Join(original, localBackupDirectory))
	if actual := readDevBackupSource(t, original, movedLocation); actual != expected {
		t.Errorf("the source is %s after the move, expected %s", actual, expected)
	}
	for _, directory := range []string{copied, copiedByOldRelease} {
		if actual := readDevBackupSource(t, directory); actual != expected {
			t.Errorf("the source of a copy is %s in its default location, expected %s", actual, expected)
		}
		if actual := readDevBackupSource(t, directory, movedLocation); strings.HasPrefix(actual, expected) {
			t.Errorf("a copy has the original's source, %s, in the original's location", actual)
		}
	}
	// A directory of release 0.2.0 has no such file, so it cannot be told from its copies.
	laminatest.RequireNoError(t, os.Remove(filepath.Join(original, devOriginFile)))
	laminatest.LogExpectedFailure(t, readDevBackupSource(t, original, movedLocation) != expected, "an original directory of release 0.2.0 got a new source in the moved location")
}
