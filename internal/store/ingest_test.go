package store_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// limitBandwidth gives each host one queue for sending and one for receiving, and returns the count of sent bytes.
func limitBandwidth(network *simnet.Network, bytesPerSecond int) *atomic.Int64 {
	var sentBytes atomic.Int64
	idleTimes := map[string]time.Time{}
	network.SetLatencyModel(func(packet simnet.Packet) (latency time.Duration) {
		sentBytes.Add(int64(packet.ByteCount))
		for _, queue := range []string{"from " + packet.Source, "to " + packet.Destination} {
			delay := max(0, time.Until(idleTimes[queue])) + time.Duration(packet.ByteCount)*time.Second/time.Duration(bytesPerSecond)
			idleTimes[queue], latency = time.Now().Add(delay), max(latency, delay)
		}
		if packet.ByteCount < 16<<10 { // TCP keeps most of a backlog in the buffers of its own connection
			latency = min(latency, 20*time.Millisecond)
		}
		return latency + time.Millisecond
	})
	return &sentBytes
}

// ingestFiles commits fileCount files under prefix, and returns their size.
func ingestFiles(t *testing.T, client kv.Store, prefix []byte, fileCount int) (byteCount int) {
	const rowsPerFile = 30
	builder, random, value := client.GetCapabilities().Ingester.NewFileBuilder(), rand.NewChaCha8([32]byte{}), make([]byte, 10<<10)
	for fileIndex := range fileCount {
		span := kv.PrefixRange(fmt.Appendf(nil, "%s/%03d", prefix, fileIndex))
		for rowIndex := range rowsPerFile {
			_, _ = random.Read(value)                                                    // never fails
			_ = builder.AddRow(fmt.Appendf(nil, "%s/%03d", span.Begin, rowIndex), value) // the keys ascend
		}
		ingestion, err := builder.Finish(span)
		for attempt := 0; attempt == 0 || errors.Is(err, kv.ErrOverloaded); attempt++ {
			time.Sleep(time.Duration(min(attempt, 5)) * 20 * time.Millisecond)
			err = runTransaction(t, client, func(_ context.Context, transaction *kv.Transaction) error {
				transaction.Write(ingestion)
				return nil
			})
		}
		if err != nil {
			t.Errorf("ingesting %q: %v", span, err)
			break
		}
		byteCount += len(ingestion.Value)
	}
	return byteCount
}

// A file must cross the network six times: to three log nodes, and to three replicas.
func TestIngestionOnASaturatedNetworkRepeatsFewTransfers(t *testing.T) {
	t.Parallel()
	const writerCount = 18
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 6})
		time.Sleep(2 * time.Second)
		var prefixes [][]byte
		for index := range writerCount {
			prefixes = append(prefixes, fmt.Appendf(nil, "key-%03d", index))
		}
		if err := cluster.Admin.SplitAt(t.Context(), prefixes); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		waitUntilSettled(t, cluster)
		sentBytes := limitBandwidth(cluster.Network, 10<<20)
		var fileBytes atomic.Int64
		var writers sync.WaitGroup
		for index, prefix := range prefixes {
			client := cluster.Connect(fmt.Sprint("loader-", index), storetest.GetZone(index))
			writers.Go(func() { fileBytes.Add(int64(ingestFiles(t, client, prefix, 2))) })
		}
		writers.Wait()
		time.Sleep(time.Second)
		if transferCount := float64(sentBytes.Load()) / float64(fileBytes.Load()); transferCount > 7 {
			t.Errorf("each file crossed the network %.1f times, expected 6", transferCount)
		}
		cluster.CompareReplicas()
	})
}
