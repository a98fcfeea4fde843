package sequencer

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func newLoopbackClient(b *testing.B) *rpc.Client {
	client := rpc.NewClient(func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	b.Cleanup(client.Close)
	return client
}

// startLoopbackGroup returns the leader of a group on real sockets and files.
func startLoopbackGroup(b *testing.B, voterCount int) (leader *Sequencer) {
	request := wire.BootstrapRequest{Genesis: []wire.Change{{Initialize: 3}}}
	for i := range voterCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		config := Config{
			Self: wire.Node{Name: fmt.Sprint("node", i), Address: listener.Addr().String()}, FS: vfs.Default, Directory: b.TempDir(),
			Server: rpc.NewServer(listener), Client: newLoopbackClient(b), WallClock: time.Now, Logger: slog.New(slog.DiscardHandler),
		}
		config.Locator = locator.New(config.Client, nil)
		config.Locator.Close()
		node, err := Open(config)
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { config.Server.Close(); node.Close() })
		leader, request.Voters = node, append(request.Voters, config.Self)
		member := config.Self
		member.ID, member.Roles = wire.NodeID(i+1), []wire.Role{wire.RoleLog}
		request.Genesis = append(request.Genesis, wire.Change{PutNode: &member})
	}
	if err := leader.Bootstrap(b.Context(), request); err != nil {
		b.Fatal(err)
	}
	return leader
}

// buildTransaction reuses previous for a transaction with the keys of a payment, or of its settlement.
func buildTransaction(previous *wire.Transaction, readVersion kv.Version, isPayment bool) wire.Transaction {
	var key [64]byte
	reads := previous.Reads[:0].Append([]byte{1, 1}, nil)
	writesOffset := len(reads)
	addKey := func(id uint64, size int) {
		binary.LittleEndian.PutUint64(key[1:], id)
		reads = reads.Append(key[:size], nil)
	}
	addKey(rand.Uint64(), 9)
	addKey(rand.Uint64(), 9)
	addKey(rand.Uint64(), 60)
	adds := previous.Adds
	if isPayment {
		addKey(rand.Uint64(), 28)
		addKey(rand.Uint64N(1<<rand.N(20)), 28)
		for index := 4 + len(adds); index <= 5; index++ {
			adds = append(adds, kv.Add{ReadIndex: index, Fields: kv.EncodeFields(
				kv.Field{Path: []byte{1}, Flags: kv.FieldIsCounter, Counter: kv.Counter{Delta: 1, Max: 1 << 60}},
				kv.Field{Path: []byte{2}, Flags: kv.FieldIsSet, Constant: make([]byte, 26)},
			)})
		}
	}
	return wire.Transaction{ReadVersion: readVersion, Reads: reads, Writes: reads[writesOffset:], Adds: adds}
}

// BenchmarkSubmit commits batches of payments and settlements through five voters in one process.
func BenchmarkSubmit(b *testing.B) {
	const transactionCount, keysPerTransaction = 20, 9
	for _, parallelism := range []int{1, 32} {
		b.Run(fmt.Sprint("parallelism=", parallelism), func(b *testing.B) {
			leader, client := startLoopbackGroup(b, 5), newLoopbackClient(b)
			latencies := make([]time.Duration, b.N)
			var lastSequence atomic.Uint64
			var workers sync.WaitGroup
			b.ResetTimer()
			for range parallelism {
				workers.Go(func() {
					request := wire.SubmitRequest{Holders: []wire.NodeID{1, 2, 3}, Transactions: make([]wire.Transaction, transactionCount)}
					var buffer []byte
					for request.ID.Sequence = lastSequence.Add(1); request.ID.Sequence <= uint64(b.N); request.ID.Sequence = lastSequence.Add(1) {
						readVersion := leader.GetState().Version
						request.Expiry = readVersion + wire.VersionsIn(kv.TransactionLifetime)
						for i := range request.Transactions {
							request.Transactions[i] = buildTransaction(&request.Transactions[i], readVersion, i%2 == 0)
						}
						request.Written = request.Written[:0]
						for range transactionCount * keysPerTransaction {
							request.Written = request.Written.Append(wire.PrefixHash(rand.Uint32()))
						}
						buffer = request.Append(buffer[:0])
						startTime := time.Now()
						if _, err := client.Call(b.Context(), leader.config.Self.Address, wire.MethodSubmit, buffer); err != nil {
							b.Error(err)
							return
						}
						latencies[request.ID.Sequence-1] = time.Since(startTime)
					}
				})
			}
			workers.Wait()
			b.ReportMetric(transactionCount*float64(b.N)/b.Elapsed().Seconds(), "transactions/s")
			slices.Sort(latencies)
			b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
