package compatibility

import (
	"path/filepath"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestRetryOfAnEarlierReleaseReplaysAfterItsAccessKeyIsRemoved(t *testing.T) {
	runForEachRelease(t, []string{"0.2.0"}, "statements", func(t *testing.T, directory string, recorded transcript) {
		api := newRotatedClient(t, filepath.Join(directory, "statements.txt.gz"), recorded, rotatedKeyID)
		api.sendCall(recorded.Writes[0])
		difference := compareJSON("accounts", api.sendCall(recorded.Reads[0]).Response, recorded.Reads[0].Response)
		laminatest.LogExpectedFailure(t, difference != nil, "the retry of a credit under a new access key was applied again")
	})
}
