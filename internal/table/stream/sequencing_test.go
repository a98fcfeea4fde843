package stream

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

func appendWithCounter(ctx context.Context, transaction *kv.Transaction, shard uint16) error {
	counterKey, next := getLogPrefix(2, shard), uint64(1)
	values, err := transaction.Get(ctx, counterKey)
	if err != nil {
		return err
	}
	if values[0] != nil {
		next = binary.BigEndian.Uint64(values[0]) + 1
	}
	transaction.Write(kv.Set(counterKey, binary.BigEndian.AppendUint64(nil, next)),
		kv.Set(binary.BigEndian.AppendUint64(getLogPrefix(1, shard), next), make([]byte, 100)).WithoutConflict())
	return nil
}

func appendWithVersionstamp(_ context.Context, transaction *kv.Transaction, shard uint16) error {
	transaction.Write(setStampedKey(keys.AppendStreamLogKey(nil, 1, shard, Position{}), make([]byte, 100)))
	return nil
}

// TestCompareSequencing runs 128 closed-loop writers for 3 s of simulated time
// on three store nodes with 1 ms of delay on each host.
func TestCompareSequencing(t *testing.T) {
	if os.Getenv("LAMINA_EXPERIMENT") == "" {
		t.Skip("set LAMINA_EXPERIMENT")
	}
	for name, appendRecord := range map[string]func(context.Context, *kv.Transaction, uint16) error{"counter": appendWithCounter, "versionstamp": appendWithVersionstamp} {
		for _, shardCount := range []int{1, 4, 256} {
			synctest.Test(t, func(t *testing.T) {
				cluster := storetest.Start(t, storetest.Options{NodeCount: 3, Seed: rand.Uint64()})
				store := cluster.Connect("writer", storetest.GetZone(0))
				cluster.Network.SetDelay("writer", time.Millisecond)
				for _, machine := range cluster.Machines {
					cluster.Network.SetDelay(machine.Name, time.Millisecond)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				defer cancel()
				var mutex sync.Mutex
				var latencies []time.Duration
				var attemptCount int
				var writers sync.WaitGroup
				for range 128 {
					writers.Go(func() {
						for ctx.Err() == nil {
							shard, start, attempts := uint16(rand.IntN(shardCount)), time.Now(), 0
							err := kv.RunTransaction(ctx, store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
								attempts++
								return appendRecord(ctx, transaction, shard)
							})
							mutex.Lock()
							if attemptCount += attempts; err == nil {
								latencies = append(latencies, time.Since(start))
							}
							mutex.Unlock()
						}
					})
				}
				writers.Wait()
				slices.Sort(latencies)
				count := len(latencies)
				t.Logf("%s, %d shards: %d commits/s, %.2f attempts each, p50 %v, p99 %v", name, shardCount, count/3,
					float64(attemptCount)/float64(count), latencies[count/2].Round(100*time.Microsecond), latencies[count*99/100].Round(time.Millisecond))
			})
		}
	}
}
