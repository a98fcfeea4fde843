package commitlog

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// BenchmarkReplay pulls batches of 22 kB for a node that has a sixteenth of the keys, in 256 spans.
func BenchmarkReplay(b *testing.B) {
	const batchCount = 128
	f := &fixture{t: b, disk: vfs.NewCrashableMem()}
	f.start()
	defer f.stop()
	source, request := rand.NewChaCha8([32]byte{}), wire.PullRequest{Holder: 1}
	for sequence := range uint64(batchCount) {
		mutations := make([]kv.Mutation, 140)
		for i := range mutations {
			row := make([]byte, 156)
			_, _ = source.Read(row[:70])
			mutations[i] = kv.Set(row[:40], row[40:])
		}
		f.appendBatch(sequence, 100, mutations...)
		request.IDs = append(request.IDs, wire.BatchID{Sequence: sequence})
	}
	for prefix := range 256 {
		request.Spans = append(request.Spans, kv.Range{Begin: []byte{byte(prefix)}, End: []byte{byte(prefix), 16}})
	}
	f.crashAndRestart()
	payload := request.Encode()
	for b.Loop() {
		_, err := f.log.handlePull(b.Context(), payload)
		f.requireNoError(err)
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*batchCount), "µs/slice")
}
