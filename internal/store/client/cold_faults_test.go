package client_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// The rows exceed the caches, so most of these reads are deferred.
func TestColdReadsAreCurrentDuringRestartsAndSlowDisks(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		const readerCount, counterSize, timeout = 8, 8, 5 * time.Second
		rows := f.storeColdRows(5 * time.Millisecond)
		// An update appends a counter to the row's first value. counters has the last acknowledged ones.
		counters := make([]atomic.Uint64, len(rows))
		var isFinished atomic.Bool
		var clients sync.WaitGroup
		clients.Go(func() {
			for counter := uint64(1); !isFinished.Load(); counter++ {
				index := int(counter) * 7 % len(rows)
				value := binary.BigEndian.AppendUint64(slices.Clip(rows[index].Value), counter)
				request := kv.CommitRequest{ReadVersion: f.getVersion(), Mutations: []kv.Mutation{kv.Set(rows[index].Key, value)}}
				if _, err := f.client.Commit(f.newContext(timeout), &request); err == nil {
					counters[index].Store(counter)
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
		readRows := func(begin, count int) (values [][]byte, err error) {
			reader := f.client.GetCapabilities().FreshReader
			if count == 1 {
				values, _, err = reader.GetFresh(f.newContext(timeout), [][]byte{rows[begin].Key})
				return values, err
			}
			read := kv.RangeRead{Range: kv.Range{Begin: rows[begin].Key, End: []byte("cold~")}, RowLimit: count}
			results, _, err := reader.GetFreshRanges(f.newContext(timeout), []kv.RangeRead{read})
			for i := 0; err == nil && i < len(results[0].Rows); i++ {
				values = append(values, results[0].Rows[i].Value)
			}
			return values, err
		}
		for seed := range uint64(readerCount) {
			clients.Go(func() {
				for random := rand.New(rand.NewPCG(seed, 0)); !isFinished.Load(); time.Sleep(20 * time.Millisecond) {
					begin, count := random.IntN(len(rows)-coldScanRowCount), 1+random.IntN(coldScanRowCount)
					var minCounters []uint64
					for i := range count {
						minCounters = append(minCounters, counters[begin+i].Load())
					}
					values, err := readRows(begin, count)
					if err != nil || len(values) != count {
						t.Errorf("a read of %d rows from index %d returned %d: %v", count, begin, len(values), err)
						return
					}
					for i, value := range values {
						counter := binary.BigEndian.Uint64(slices.Concat(value[coldValueSize:], make([]byte, counterSize)))
						if !slices.Equal(value[:coldValueSize], rows[begin+i].Value) || counter < minCounters[i] {
							t.Errorf("row %d has a wrong value, or counter %d where %d was acknowledged", begin+i, counter, minCounters[i])
						}
					}
				}
			})
		}
		for _, machine := range f.Machines {
			machine.Disk.SetTableReadLatency(300 * time.Millisecond)
			time.Sleep(time.Second)
			machine.Disk.SetTableReadLatency(0)
			machine.Crash()
			time.Sleep(time.Second)
			machine.Start()
			machine.Disk.SetTableReadLatency(5 * time.Millisecond)
			time.Sleep(2 * time.Second)
		}
		isFinished.Store(true)
		clients.Wait()
	})
}
