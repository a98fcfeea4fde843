package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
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

func TestClockStepsAboveTheLimitCostOnlyTheirOwnSeconds(t *testing.T) {
	const stepCount = 4100
	chain := archive.Chain{LatestTime: 60 * stepCount}
	for index := range archive.Second(stepCount) {
		chain.AddRepeat(60*index, 0)
	}
	windowCount := len(archive.ExcludeAmbiguousTimes([]archive.Window{{Chain: chain, LatestTime: chain.LatestTime}}, nil))
	laminatest.LogExpectedFailure(t, windowCount < stepCount, fmt.Sprintf("%d of %d intervals after a step are restorable", windowCount, stepCount))
}
