package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// callsPerSample is the number of read calls for each operation that Pebble repeats.
const callsPerSample = 1024

// selectSample returns the operation of a call that Pebble must repeat, or nil.
func (r *reader) selectSample(operations []wire.ReadOperation) *wire.ReadOperation {
	if r.callCount.Add(1)%callsPerSample != 0 || len(operations) == 0 {
		return nil
	}
	return &operations[rand.N(len(operations))]
}

// verifyResult replaces the result of operation, which starts at resultOffset of w.response, by that of
// Pebble. If they differ, the engine's resident metadata is wrong, and no later read may use it.
func (w *readWorker) verifyResult(operation *wire.ReadOperation, resultOffset int) error {
	endOffset := len(w.response)
	if err := w.readRows(w.snapshot.rows.WithPebbleReads(), operation); err != nil {
		return err
	}
	actual, expected := w.response[resultOffset:endOffset], w.response[endOffset:]
	w.reader.metrics.sampledReads.Inc()
	if !bytes.Equal(actual, expected) {
		w.reader.database.DisableResidentReads()
		w.reader.metrics.mismatchedReads.Inc()
		w.reader.logger.Error("a read differs from its repetition by Pebble, which serves all reads until a restart",
			"key_prefix", fmt.Sprintf("%.6x", operation.Begin), "is_scan", operation.IsScan,
			"version", operation.Version)
	}
	w.response = append(w.response[:resultOffset], expected...)
	return nil
}
