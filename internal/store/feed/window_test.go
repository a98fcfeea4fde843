package feed_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

func TestLargeBatchesAreNotPulledFarAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount, rowCount, rowBytes, maxPendingBytes = 40, 16, 64 << 10, 28 << 20
		cluster := storetest.Start(t, storetest.Options{NodeCount: 1})
		start := getVersion(t, cluster.Admin)
		cluster.Admin.Feed.HoldChanges(start)
		source := rand.NewChaCha8([32]byte{})
		for batchIndex := range batchCount {
			var mutations []kv.Mutation
			for rowIndex := range rowCount {
				value := make([]byte, rowBytes)
				_, _ = source.Read(value) // never fails; random bytes do not compress
				value[0] = byte(batchIndex)
				mutations = append(mutations, kv.Set(fmt.Appendf(nil, "row-%d", rowIndex), value))
			}
			commitMutations(t, cluster.Admin, mutations...)
		}
		reader := cluster.Connect("reader", "")
		until := getVersion(t, reader)
		var receivedBytes atomic.Int64
		cluster.Network.SetLatencyModel(func(packet simnet.Packet) time.Duration {
			if packet.Destination == "reader" {
				receivedBytes.Add(int64(packet.ByteCount))
			}
			return time.Millisecond
		})
		var visitCount, peakBytes int64
		err := reader.Feed.ReadChanges(t.Context(), start, until, func(_ kv.Version, mutations []kv.Mutation) error {
			if len(mutations) != rowCount || int64(mutations[0].Value[0]) != visitCount {
				return fmt.Errorf("visit %d has %d mutations, or those of another batch", visitCount, len(mutations))
			}
			peakBytes = max(peakBytes, receivedBytes.Load()-visitCount*rowCount*rowBytes)
			visitCount++
			time.Sleep(4 * time.Second) // a slow backup location must not time out a pull
			return nil
		})
		if err != nil || visitCount != batchCount || peakBytes > maxPendingBytes || receivedBytes.Load() > (batchCount+1)*rowCount*rowBytes {
			t.Errorf("%d visits, %d bytes received, at most %d of them unvisited, error %v; expected %d visits, each batch once and at most %d unvisited bytes",
				visitCount, receivedBytes.Load(), peakBytes, err, batchCount, maxPendingBytes)
		}
	})
}
