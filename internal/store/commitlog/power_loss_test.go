package commitlog_test

import (
	"bytes"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/commitlog"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Each round cuts the power during a series of writes, which share pages and reuse trimmed files.
func TestTornWritesLoseNoAcknowledgedBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address = "log:1"
		source := rand.NewChaCha8([32]byte{2})
		random, disk := rand.New(source), storetest.NewDisk()
		disk.SetSyncLatency(time.Millisecond)
		var mutex sync.Mutex
		var expected map[wire.BatchID]wire.Mutations
		var sequence uint64
		checkedCount := 0
		for round := range kv.Version(200) {
			host := simnet.New(1).NewHost("log")
			server, client := rpc.NewServer(host.Listen(address)), rpc.NewClient(host.Dial)
			log, err := commitlog.Open(commitlog.Config{FS: disk, Directory: "/", Server: server, Client: client, Logger: slog.New(slog.DiscardHandler)})
			if err != nil {
				t.Fatal(err)
			}
			log.Start(commitlog.Registration{ID: 1})
			request := wire.PullRequest{Holder: 1, IDs: slices.Collect(maps.Keys(expected)), Spans: []kv.Range{{End: kv.MaxKey}}}
			payload, err := client.Call(t.Context(), address, wire.MethodPullSlices, request.Encode())
			pulled, _ := wire.DecodeSlices(payload)
			isChanged := func(slice wire.Slice) bool { return !bytes.Equal(slice.Mutations, expected[slice.ID]) }
			if err != nil || len(pulled) != len(expected) || slices.ContainsFunc(pulled, isChanged) {
				t.Errorf("round %d: pulled %d batches with error %v, expected the %d acknowledged ones unchanged", round, len(pulled), err, len(expected))
			}
			checkedCount += len(pulled)
			log.Trim(round)

			acknowledged := map[wire.BatchID]wire.Mutations{}
			for range 1 + random.IntN(20) {
				sequence++
				value := make([]byte, 1+random.IntN(3000))
				_, _ = source.Read(value)
				batch := wire.Batch{ID: wire.BatchID{Sequence: sequence}, Expiry: round + 1, Mutations: wire.Mutations{}.Append(0, new(kv.Set([]byte("key"), value)))}
				client.Start(address, wire.MethodAppend, wire.AppendPushTargets(batch.Append(nil), nil), func(_ []byte, err error) {
					mutex.Lock()
					defer mutex.Unlock()
					if err == nil {
						acknowledged[batch.ID] = batch.Mutations
					}
				})
				time.Sleep(time.Duration(random.Int64N(int64(time.Millisecond))))
			}
			mutex.Lock()
			expected, disk = maps.Clone(acknowledged), disk.CloneAfterPowerLoss(random)
			mutex.Unlock()
			server.Close()
			client.Close()
			if err := log.Close(); err != nil {
				t.Fatal(err)
			}
		}
		if checkedCount < 500 {
			t.Errorf("only %d batches were acknowledged, expected at least 500", checkedCount)
		}
	})
}
