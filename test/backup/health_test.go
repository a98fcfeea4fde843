package backup

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func TestStatusPromisesNoRestoreFromAFailingLocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{})
		mount := mountLocation(s.location, s.location.Location)
		s.startAPINode()
		s.waitForHealth(" restores ")
		mount.isUnmounted.Store(true)
		s.waitForHealth("the backup has failed for")
		if findings := s.describeHealth(); strings.Contains(findings, " restores ") {
			t.Errorf("the status promises a restore: %s", findings)
		}
		mount.isUnmounted.Store(false)
		s.waitForHealth(" restores ")
	})
}
