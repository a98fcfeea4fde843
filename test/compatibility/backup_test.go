package compatibility

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// releasesWithBackups have a backup under testdata. A backup outlives the cluster that wrote it.
var releasesWithBackups = []string{"0.2.0", "0.3.0", "b3752cb"}

func startDevClient(t *testing.T, arguments ...string) client {
	return newHTTPClient(t, strings.TrimPrefix(laminatest.StartDev(t, arguments...), "http://"))
}

func TestRecordBackup(t *testing.T) {
	skipUnlessRecording(t)
	directory, dataDirectory := t.TempDir(), t.TempDir()
	s := &scenario{}
	// The node stops with each subtest. The second one's snapshot holds the early rows, and its log the rest.
	t.Run("before the backup", func(t *testing.T) {
		s.client = startDevClient(t, "--data-dir", dataDirectory)
		s.createTables()
		s.writeHotIndexValue(4 * time.Second)
	})
	t.Run("during the backup", func(t *testing.T) {
		laminatest.RequireNoError(t, exec.Command(laminatest.BuildLamina(t), "backup", "init", "--backup-url", directory).Run())
		s.client = startDevClient(t, "--data-dir", dataDirectory, "--backup-url", directory)
		s.addEarlyRecords()
		s.writeLastPart()
		time.Sleep(10 * time.Second)
	})
	s.WallTime = time.Now().UTC()
	saveDirectory(t, "backup.tar.gz", directory)
	// A real process cannot go back to the recording's time, so only what never expires is kept.
	s.Writes, s.OpenIterators = nil, nil
	s.Reads = slices.DeleteFunc(s.Reads, func(read call) bool {
		return !slices.Contains([]string{"GetItem", "Query", "Scan", "ListTables"}, read.Operation) || bytes.Contains(read.Body, []byte("sessions"))
	})
	saveTranscript(t, "backup.json", s.transcript)
}

func TestRestoresBackupsOfEarlierReleases(t *testing.T) {
	for _, release := range releasesWithBackups {
		t.Run(release, func(t *testing.T) {
			directory, dataDirectory := t.TempDir(), t.TempDir()
			for _, command := range [][]string{
				{"tar", "-xzf", filepath.Join("testdata", release, "backup.tar.gz"), "-C", directory},
				{laminatest.BuildLamina(t), "backup", "verify", "--backup-url", directory},
				{laminatest.BuildLamina(t), "restore", "--backup-url", directory, "--data-dir", dataDirectory},
			} {
				if output, err := laminatest.NewCommand(t, command[0], command[1:]...).CombinedOutput(); err != nil {
					t.Fatalf("%v: %v\n%s", command, err, output)
				}
			}
			recorded := readTranscript(t, filepath.Join("testdata", release, "backup.json"))
			api := startDevClient(t, "--data-dir", dataDirectory, "--request-timeout=30s")
			checkReads(api, recorded)
			// A restore renews the tokens, and every data set has the same writes. The responses
			// of schema calls have ids and times, so only their status is compared.
			for _, expected := range readTranscript(t, filepath.Join("testdata", release, "cluster.json")).Writes {
				laminatest.RequireEqual(t, "status of a retried "+expected.Operation, api.sendCall(expected).Status, expected.Status)
			}
			checkReads(api, recorded)
		})
	}
}
