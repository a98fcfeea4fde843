package backup

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func TestRestoreOfAnExpiredTimeReportsNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{Retention: time.Minute})
		s.createTable("accounts")
		s.waitForHealth(noProblems)
		second, _ := s.saveItems(5, "a")
		s.requestSnapshot()
		time.Sleep(100 * time.Second)
		_, err := s.tryPlan(restore.Selection{Time: second})
		if err == nil || strings.Contains(err.Error(), "damaged") || !strings.Contains(err.Error(), "has expired; the location restores") {
			t.Errorf("planning a restore of %v returned %v, expected an expiry and the remaining times", second, err)
		}
	})
}
