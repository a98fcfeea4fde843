package backup

import (
	"encoding/json"
	"fmt"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// findUnreadableLogFile returns why release 0.2.0 cannot restore second from files, or "". That release
// needs format version 1 for the files before second, and for the name of the next one.
func (s *system) findUnreadableLogFile(files []blob.File, second archive.Second) string {
	for _, file := range files {
		fields := strings.Split(path.Base(file.Name), "-")
		if len(fields) != 3 {
			return file.Name + " has a name of format version 2"
		}
		var fileSecond int64
		_, err := fmt.Sscan(fields[2], &fileSecond)
		requireNoError(s.t, err)
		if archive.Second(fileSecond) >= second {
			return ""
		}
		content, err := blob.Read(s.t.Context(), s.location, file.Name, 0, 0)
		requireNoError(s.t, err)
		if !strings.HasSuffix(string(content), "\x01lamina-backup") {
			return file.Name + " has no footer of format version 1"
		}
	}
	return "no log file follows it"
}

func TestLastCommitsBeforeAnUpgradeAreSavedInTheEarlierFormat(t *testing.T) {
	// The second downtime puts the last commits and the first of the new release in different rounds.
	for _, downtime := range []time.Duration{0, 2 * archive.MaxRoundSeconds * time.Second} {
		t.Run(downtime.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startRecoverableSystem(t)
				sleepToNextSecond()
				time.Sleep(500 * time.Millisecond)
				s.putItems("accounts", 1, "a")
				s.killAPINode()
				requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
					state, _, err := jobs.Read[map[string]json.RawMessage](t.Context(), transaction, keys.BackupCoordinator())
					if err != nil {
						return err
					}
					delete(*state, "HasEndTimes") // Release 0.2.0 lacks it.
					return jobs.Add(transaction, keys.BackupCoordinator(), *state)
				}))
				earlierCount, second := len(s.listFiles("logs/")), archive.GetSecond(time.Now())+1
				time.Sleep(downtime)
				s.startAPINode()
				time.Sleep(time.Second)
				itemCounts := map[archive.Second]int{second: 1}
				for laterSecond, addedCount := range s.saveEachSecond(20) {
					itemCounts[laterSecond] = 1 + addedCount
				}
				time.Sleep(2 * time.Second)
				s.requireItemCounts(itemCounts)

				files := s.listFiles("logs/")[earlierCount:]
				if cause := s.findUnreadableLogFile(files, second); cause != "" {
					t.Errorf("release 0.2.0 cannot restore %v: %s", second, cause)
				}
				if name := files[len(files)-1].Name; strings.Count(path.Base(name), "-") != 4 {
					t.Errorf("the last log file is %s, expected a name with the five fields of format version 2", name)
				}
			})
		})
	}
}
