package storage

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// Releases up to 0.2.0 record no copies, so a wrong replica and its copy are two replicas with the same fault.
func TestCopyMadeByAnEarlierReleaseDoesNotOutvoteTheRightReplica(t *testing.T) {
	var mismatches []Mismatch
	runScenario(t, func(h *harness, _ *testNode) {
		for _, node := range h.startReplicas(2, thirdStorageID) {
			node.restartWithOtherRows(kv.Clear(getRowKey(1500)))
		}
		mismatches = h.compareReplicas()
	})
	laminatest.LogExpectedFailure(t, len(mismatches) == 1 && len(mismatches[0].Outvoted) > 0, "two replicas that lack a row outvote the one that has it")
}
