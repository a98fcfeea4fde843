package storage

import (
	"errors"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// newFlushedNode returns a node with one row, and the path of that row's table.
func newFlushedNode(t *testing.T, disk vfs.FS, row kv.Mutation) (n *localNode, path string) {
	n = newLocalNode(t, disk, "/storage", 1<<20)
	n.commitStep(encodeMutations(row))
	requireNoError(t, n.flushBeforeClose())
	n.commitStep(nil)
	synctest.Wait()
	return n, n.database.ListFiles()[0].Path
}

// The table changes on the disk after its block was cached, so the resident read is stale.
func TestSampledReadReturnsPebblesResultAndReportsAMismatch(t *testing.T) {
	for _, isScan := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			disk, otherDisk := vfs.NewMem(), vfs.NewMem()
			n, path := newFlushedNode(t, disk, parseSet("key=old"))
			n.worker.reader.logger = slog.New(slog.DiscardHandler)
			operations := []wire.ReadOperation{newGet(n.version, []byte("key"))}
			if isScan {
				operations[0] = newScan(n.version, kv.PrefixRange([]byte("key")), 0, false)
			}
			expectValue := func(sampled *wire.ReadOperation, expected string, expectedMismatchCount float64) {
				t.Helper()
				requireNoError(t, n.worker.executeCall(readCall{operations: operations, sampled: sampled}))
				result, remaining, err := wire.DecodeReadResult(n.worker.response)
				if isScan && len(result.Rows) == 1 {
					result.Value = result.Rows[0].Value
				}
				mismatchCount := testutil.ToFloat64(n.role.metrics.mismatchedReads)
				if err != nil || len(remaining) > 0 || string(result.Value) != expected ||
					mismatchCount != expectedMismatchCount {
					t.Fatalf("value %q, error %v, %d extra bytes and %v mismatches, expected %q and %v mismatches",
						result.Value, err, len(remaining), mismatchCount, expected, expectedMismatchCount)
				}
			}
			expectValue(nil, "old", 0)

			_, otherPath := newFlushedNode(t, otherDisk, parseSet("key=new"))
			source, sourceErr := otherDisk.Open(otherPath)
			target, targetErr := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			requireNoError(t, errors.Join(sourceErr, targetErr))
			content, readErr := io.ReadAll(source)
			_, writeErr := target.WriteAt(content, 0)
			requireNoError(t, errors.Join(readErr, writeErr, source.Close(), target.Close()))

			expectValue(nil, "old", 0)
			expectValue(&operations[0], "new", 1)
			expectValue(nil, "new", 1)
			expectValue(&operations[0], "new", 1)
		})
	}
}

func TestOneCallInEachSampleIntervalIsVerified(t *testing.T) {
	runScenario(t, func(h *harness, n *testNode) {
		version := h.commitMutations(parseSet("key=value"))
		h.runIdleTicks(0)
		n.reader.Load().callCount.Store(callsPerSample - 10)
		for range 20 {
			n.expectStatus(version, "key", wire.ReadValue)
		}
		sampledCount, mismatchCount := testutil.ToFloat64(
			n.metrics.sampledReads,
		), testutil.ToFloat64(
			n.metrics.mismatchedReads,
		)
		if sampledCount != 1 || mismatchCount != 0 {
			h.t.Errorf("%v samples and %v mismatches, expected 1 and 0", sampledCount, mismatchCount)
		}
		n.expectWorkerReads(1)
	})
}
