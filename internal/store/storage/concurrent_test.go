package storage

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestDiskReadsOfOneCallOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, readsPerCall, diskLatency = 2000, 32, time.Millisecond
		var isSlow atomic.Bool
		n := newLocalNode(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && isSlow.Load() {
				time.Sleep(diskLatency)
			}
			return nil
		})), "/storage", 1<<20)
		values, random := make([][]byte, rowCount), rand.NewChaCha8([32]byte{})
		var mutations []kv.Mutation
		for index := range values {
			values[index] = make([]byte, 4000)
			_, _ = random.Read(values[index])
			mutations = append(mutations, kv.Set(getRowKey(index), values[index]))
		}
		n.commitStep(encodeMutations(mutations...))
		requireNoError(t, n.flushBeforeClose())
		n.commitStep(nil)
		synctest.Wait()
		isSlow.Store(true)

		var elapsed time.Duration
		for call := range 30 {
			getIndex := func(read int) int { return (call*readsPerCall + read) * 61 % rowCount }
			var request []byte
			for read := range readsPerCall {
				request = new(newGet(n.version, getRowKey(getIndex(read)))).Append(request)
			}
			startTime := time.Now()
			requireNoError(t, n.worker.executeRequest(request))
			elapsed = time.Since(startTime)
			for read, response := 0, n.worker.response; read < readsPerCall; read++ {
				result, remaining, err := wire.DecodeReadResult(response)
				response = remaining
				if err != nil || string(result.Value) != string(values[getIndex(read)]) {
					t.Fatalf("call %d, read %d: status %d, error %v, or a wrong value", call, read, result.Status, err)
				}
			}
		}
		if elapsed == 0 || elapsed > readsPerCall*diskLatency/4 {
			t.Errorf("%d reads that each take %v took %v together", readsPerCall, diskLatency, elapsed)
		}
	})
}
