package backup

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// failureCounter counts the log lines that report a failed operation.
type failureCounter struct{ lineCount atomic.Int64 }

func (c *failureCounter) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "a backup, restore or export failed") {
		c.lineCount.Add(1)
	}
	return len(line), nil
}

// A job that has lost its lease can find the list of its chunk files cleared. The delays cover every phase.
func TestJobThatLostItsLeaseLogsNoFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, counter := startStore(t, 1, 0, backup.Options{}), &failureCounter{}
		s.Logger = slog.New(slog.NewTextHandler(counter, nil))
		s.startAPINode()
		s.createTable("accounts")
		s.setRecovery("accounts", true)
		var payload strings.Builder
		for random := rand.New(rand.NewPCG(1, 0)); payload.Len() < 3000; {
			fmt.Fprintf(&payload, "%x", random.Uint64())
		}
		s.call("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"a"},"kind":{"S":"a"},"payload":{"S":%q}}}`,
			payload.String())
		time.Sleep(3 * time.Second)
		for delay := time.Duration(0); delay < 8*time.Second; delay += 200 * time.Millisecond {
			arn := s.createBackup()
			s.location.readDelay.Store(int64(400 * time.Millisecond))
			time.Sleep(delay)
			s.location.readDelay.Store(0) // The deletion overtakes the read in flight.
			s.call("DeleteBackup", `{"BackupArn":%q}`, arn)
			time.Sleep(2 * time.Second)
			if counter.lineCount.Swap(0) > 0 {
				t.Errorf("a backup that was deleted after %v logged a failure", delay)
			}
		}

		for _, file := range s.listFiles("logs/") {
			requireNoError(t, s.location.Replace(t.Context(), file.Name, []byte("damaged")))
		}
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "copy")
		s.waitUntil("the failure of a restore is logged", func() bool { return counter.lineCount.Load() > 0 })
	})
}
