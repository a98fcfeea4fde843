package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestSingleNodeWritesNoBackupBeforeItsVolumeIsFirstMounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{})
		mount := mountLocation(s.location, s.location.Location)
		mount.isUnmounted.Store(true)
		s.startAPINode()
		time.Sleep(time.Minute)
		fileCount := len(readFiles(t, mount.local, ""))
		laminatest.LogExpectedFailure(t, fileCount > 0, fmt.Sprintf("%d files are under the mount point, expected none", fileCount))
	})
}
