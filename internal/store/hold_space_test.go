package store

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestSmallLogIsHeldUntilTheStatusWarnsOfDiskSpace(t *testing.T) {
	var hold logHold
	hold.version.Store(1)
	for _, testCase := range []struct {
		freeMiB, logMiB uint64
		expected        kv.Version
	}{{570, 20, 1}, {570, 140, 1}, {570, 150, 2}, {440, 1, 2}} {
		report := &wire.Report{DiskTotalBytes: 3000 << 20, DiskFreeBytes: testCase.freeMiB << 20, Log: &wire.LogReport{RetainedBytes: int64(testCase.logMiB << 20)}}
		if actual := hold.limitBatchTrim(2, report); actual != testCase.expected {
			t.Errorf("the trim version for %+v is %d", testCase, actual)
		}
	}
}
