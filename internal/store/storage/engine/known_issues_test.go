package engine

import (
	"fmt"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// Releases 0.1.0 and 0.2.0 store no watermark.
func TestTruncatedManifestIsDamageWithoutAWatermark(t *testing.T) {
	f := newManifestFixture(t)
	_, lastRecordOffset := measureIntactRecords(f.content[:len(f.content)-1])
	_, err := tryOpenTestDB(t, f.cloneDisk(f.content[:lastRecordOffset], testWatermarkPath), newTestSizes())
	laminatest.LogExpectedFailure(t, err == nil,
		fmt.Sprintf("Open returned error %v without the manifest's last synced record, expected damage", err))
}
