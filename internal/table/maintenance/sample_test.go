package maintenance

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

var (
	sampleRowCount  = flag.Int("sample-rows", 80_000, "rows of TestSampleCountsTheRowsOfTheBuiltInStore")
	sampleSeedCount = flag.Uint64("sample-seeds", 1, "seeds of TestSampleCountsTheRowsOfTheBuiltInStore")
)

// writeRows returns the sorted keys of rows in the partitions that drawPartition chooses.
// A value has 100 to 300 random bytes, or in partition 0 is firstValue, unless that is nil.
func writeRows(t *testing.T, store kv.Store, random *rand.Rand, drawPartition func() uint64, firstValue []byte) (rowKeys [][]byte) {
	const rowsPerCommit = 2000
	source, hashSeed := rand.NewChaCha8([32]byte{}), random.Uint64()
	for len(rowKeys) < *sampleRowCount {
		var mutations []kv.Mutation
		for range rowsPerCommit {
			number := drawPartition()
			partition := fmt.Appendf(nil, "\x10%08d", number)
			key := binary.BigEndian.AppendUint32(keys.ItemPrefix(1), uint32(xxh3.HashSeed(partition, hashSeed)))
			key = fmt.Appendf(key, "%s%d", partition, len(rowKeys))
			value := make([]byte, 100+random.IntN(200))
			_, _ = source.Read(value) // never fails
			if number == 0 && firstValue != nil {
				value = firstValue
			}
			rowKeys, mutations = append(rowKeys, key), append(mutations, kv.Set(key, value).WithoutConflict())
		}
		laminatest.RequireNoError(t, kv.RunTransaction(t.Context(), store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
			transaction.Write(mutations...)
			return nil
		}))
		time.Sleep(100 * time.Millisecond)
	}
	slices.SortFunc(rowKeys, bytes.Compare)
	return rowKeys
}

// sampleRows returns the estimated count of the sorted rowKeys over their true count, and the count of those in the sample.
func sampleRows(t *testing.T, store kv.Store, rowKeys [][]byte) (ratio float64, readCount int) {
	spans, err := chooseSample(t.Context(), store, kv.PrefixRange(keys.ItemPrefix(1)))
	laminatest.RequireNoError(t, err)
	for _, span := range spans {
		begin, _ := slices.BinarySearchFunc(rowKeys, span.Begin, bytes.Compare)
		end, _ := slices.BinarySearchFunc(rowKeys, span.End, bytes.Compare)
		ratio, readCount = ratio+span.weight*float64(end-begin)/float64(len(rowKeys)), readCount+end-begin
	}
	return ratio, readCount
}

// Half of the rows are adjacent, and have 1% of the bytes. All keys start alike, as those of one partition do.
func TestSampleCountsAdjacentSmallRowsInsideALargePartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, rowsPerCommit = 100_000, 2000
		store, largeValue := kvtest.NewModel(), make([]byte, 600)
		var rowKeys [][]byte
		var mutations []kv.Mutation
		for index := range uint32(rowCount) {
			key, value := binary.BigEndian.AppendUint32(keys.ItemPrefix(1), index), largeValue
			if index < rowCount/2 {
				value = largeValue[:1]
			}
			rowKeys, mutations = append(rowKeys, key), append(mutations, kv.Set(key, value).WithoutConflict())
		}
		for batch := range slices.Chunk(mutations, rowsPerCommit) {
			laminatest.RequireNoError(t, kv.RunTransaction(t.Context(), store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
				transaction.Write(batch...)
				return nil
			}))
		}
		ratio, _ := sampleRows(t, store, rowKeys)
		laminatest.LogExpectedFailure(t, math.Abs(ratio-1) > 0.1, fmt.Sprintf("the estimate is %.3f times the row count, expected 0.9 to 1.1", ratio))
	})
}

func TestSampleCountsTheRowsOfTheBuiltInStore(t *testing.T) {
	for name, newDistribution := range map[string]func(*rand.Rand) func() uint64{
		"uniform": func(random *rand.Rand) func() uint64 { return func() uint64 { return random.Uint64N(1e8) } },
		"Zipf":    func(random *rand.Rand) func() uint64 { return rand.NewZipf(random, 1.01, 1, 1e6).Uint64 },
		"one large partition": func(random *rand.Rand) func() uint64 {
			return func() uint64 { return random.Uint64N(1e8) * (random.Uint64N(7) / 5) }
		},
	} {
		for seed := range *sampleSeedCount {
			t.Run(fmt.Sprint(name, " seed ", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					store, random := storetest.Start(t, storetest.Options{NodeCount: 1}).Admin, rand.New(rand.NewPCG(seed, 0))
					laminatest.RequireNoError(t, store.SplitAt(t.Context(), keys.SplitPoints(keys.ItemPrefix(1), 3)))
					rowKeys := writeRows(t, store, random, newDistribution(random), nil)
					time.Sleep(30 * time.Second) // The store flushes the rows.
					ratio, readCount := sampleRows(t, store, rowKeys)
					t.Logf("the estimate from %d rows is %.3f times the row count", readCount, ratio)
					if math.Abs(ratio-1) > 0.1 || readCount > len(rowKeys)/3 {
						t.Error("expected an error of at most 10%, from at most a third of the rows")
					}
				})
			})
		}
	}
}

// Half of the rows are in partition 0.
func TestSampleCountsAPartitionWithFewStoredBytesForEachRow(t *testing.T) {
	for name, value := range map[string][]byte{"small": {1}, "compressible": make([]byte, 200)} {
		for seed := range *sampleSeedCount {
			t.Run(fmt.Sprint(name, " seed ", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					store, random := storetest.Start(t, storetest.Options{NodeCount: 1}).Admin, rand.New(rand.NewPCG(seed, 0))
					rowKeys := writeRows(t, store, random, func() uint64 { return random.Uint64N(1e8) * random.Uint64N(2) }, value)
					time.Sleep(30 * time.Second) // The store flushes the rows.
					ratio, readCount := sampleRows(t, store, rowKeys)
					t.Logf("the estimate from %d rows is %.3f times the row count", readCount, ratio)
					if math.Abs(ratio-1) > 0.1 {
						t.Error("expected an error of at most 10%")
					}
				})
			})
		}
	}
}
