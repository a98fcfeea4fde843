package commitlog

import (
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// runWithSyncFault calls injectFault in each sync of a segment.
func runWithSyncFault(t *testing.T, injectFault func() error, body func(*testing.T, *segmentSet)) {
	synctest.Test(t, func(t *testing.T) {
		loop := eventloop.NewPortable()
		defer loop.Close()
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileSyncData {
				return nil
			}
			return injectFault()
		}))
		segments, err := openSegmentSet(loop, fs, "/", slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = segments.close() }()
		body(t, segments)
	})
}

func startBatchWrite(segments *segmentSet, sequence uint64) <-chan error {
	batch, ended := wire.Batch{ID: wire.BatchID{Sequence: sequence}}, make(chan error, 1)
	segments.startWrite([]pendingAppend{{batch: batch, encoded: batch.Append(nil)}}, func(err error) { ended <- err })
	return ended
}

func TestFailedWriteSealsItsSegment(t *testing.T) {
	var fault error = syscall.EIO
	runWithSyncFault(t, func() error { return fault }, func(t *testing.T, segments *segmentSet) {
		if err := <-startBatchWrite(segments, 1); err == nil || len(segments.index) > 0 {
			t.Errorf("error %v and %d indexed batches, expected EIO and none", err, len(segments.index))
		}
		fault = nil
		err := <-startBatchWrite(segments, 2)
		if at, _ := segments.findBatch(wire.BatchID{Sequence: 2}); err != nil || at.offset != segmentHeaderSize+recordHeaderSize {
			t.Errorf("error %v and offset %d, expected the first record of a new segment", err, at.offset)
		}
	})
}

func TestStalledWriteIsReportedUntilAFastOneSucceeds(t *testing.T) {
	latency := 2 * stallTimeout
	runWithSyncFault(t, func() error { time.Sleep(latency); return nil }, func(t *testing.T, segments *segmentSet) {
		ended := startBatchWrite(segments, 1)
		time.Sleep(stallTimeout)
		if !segments.describeRetained().IsFailing {
			t.Error("IsFailing is false during the stalled write")
		}
		if err := <-ended; err != nil || !segments.describeRetained().IsFailing {
			t.Errorf("error %v after the stalled write, expected none and IsFailing", err)
		}
		latency = 0
		if err := <-startBatchWrite(segments, 2); err != nil || segments.describeRetained().IsFailing {
			t.Errorf("error %v after a fast write, expected none and no IsFailing", err)
		}
	})
}

func TestTrimKeepsTheActiveSegment(t *testing.T) {
	runWithLog(t, func(_ *testing.T, f *fixture) {
		f.appendBatch(1, 10, setKey("b"))
		f.log.Trim(10)
		synctest.Wait()
		f.appendBatch(2, 20, setKey("c"))
		if report := f.log.GetReport(); report.MaxExpiry != 20 || len(f.log.segments.sparePaths) > 0 {
			f.t.Errorf("MaxExpiry %d and the spare files %q, expected 20 and none", report.MaxExpiry, f.log.segments.sparePaths)
		}
	})
}
