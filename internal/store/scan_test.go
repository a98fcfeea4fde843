package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

const (
	scannedRangeCount int = 48
	keysPerRange      int = 10
)

func formatScannedKey(index int) []byte { return fmt.Appendf(nil, "scanned-%04d", index) }

// fillSplitRanges writes rows into scannedRangeCount ranges, and returns them. A negative size is no row.
func fillSplitRanges(t *testing.T, cluster *storetest.Cluster, getValueSize func(keyIndex int) int) (rows []kv.Row) {
	var boundaries [][]byte
	for index := range scannedRangeCount * keysPerRange {
		if index%keysPerRange == 0 {
			boundaries = append(boundaries, formatScannedKey(index))
		}
		if size := getValueSize(index); size >= 0 {
			rows = append(rows, kv.Row{Key: formatScannedKey(index), Value: make([]byte, size)})
		}
	}
	err := runTransaction(t, cluster.Admin, func(ctx context.Context, transaction *kv.Transaction) error {
		for _, row := range rows {
			transaction.Write(kv.Set(row.Key, row.Value))
		}
		return cluster.Admin.SplitAt(ctx, boundaries)
	})
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)
	if count := cluster.GetStatus().RangeCount; count < scannedRangeCount {
		t.Fatalf("the store has %d ranges, expected at least %d", count, scannedRangeCount)
	}
	return rows
}

func scanAtNewVersion(t *testing.T, client kv.Store, reads ...kv.RangeRead) (results []kv.RangeResult) {
	err := runTransaction(t, client, func(ctx context.Context, transaction *kv.Transaction) (err error) {
		results, err = client.GetRanges(ctx, transaction.At.Version, reads)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return results
}

// scanRows is the reference for read on sorted rows.
func scanRows(rows []kv.Row, read kv.RangeRead) (result kv.RangeResult) {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row kv.Row) bool { return !read.Contains(row.Key) })
	if read.Reverse {
		slices.Reverse(rows)
	}
	for index, byteCount := 0, 0; index < len(rows) && !result.More; index++ {
		result.Rows, byteCount = rows[:index+1], byteCount+len(rows[index].Key)+len(rows[index].Value)
		result.More = index+1 == read.RowLimit || (read.ByteLimit > 0 && byteCount >= read.ByteLimit)
	}
	return result
}

func TestScansAcrossSmallAndLargeRangesKeepTheirLimits(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		random := rand.New(rand.NewPCG(1, 2))
		rows := fillSplitRanges(t, cluster, func(keyIndex int) int {
			if isLargeRange := keyIndex/keysPerRange%11 == 5; isLargeRange {
				return 1 + random.IntN(3000)
			}
			return random.IntN(100) - 70
		})
		for range 100 {
			reads := make([]kv.RangeRead, 3)
			for index := range reads {
				begin := random.IntN(scannedRangeCount * keysPerRange)
				reads[index] = kv.RangeRead{
					Range:   kv.Range{Begin: formatScannedKey(begin), End: formatScannedKey(begin + random.IntN(400))},
					Reverse: random.IntN(2) == 0, RowLimit: max(0, random.IntN(90)-30), ByteLimit: max(0, random.IntN(30_000)-10_000),
				}
			}
			for index, actual := range scanAtNewVersion(t, cluster.Admin, reads...) {
				expected := scanRows(rows, reads[index])
				if actual.More != expected.More || len(actual.Rows)+len(expected.Rows) > 0 && !reflect.DeepEqual(actual.Rows, expected.Rows) {
					t.Fatalf("%+v: %d rows and More %t, expected %d and %t",
						reads[index], len(actual.Rows), actual.More, len(expected.Rows), expected.More)
				}
			}
		}
	})
}

func TestScanOfManySmallRangesTakesFewRoundTrips(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		const roundTrip = 4 * time.Millisecond
		rows := fillSplitRanges(t, cluster, func(int) int { return 100 })
		cluster.Network.SetLatencyModel(func(simnet.Packet) time.Duration { return roundTrip / 2 })
		startTime := time.Now()
		result := scanAtNewVersion(t, cluster.Admin, kv.RangeRead{Range: kv.PrefixRange([]byte("scanned-"))})[0]
		roundTripCount := time.Since(startTime) / roundTrip
		t.Logf("%d ranges took %d simulated round trips", scannedRangeCount, roundTripCount)
		if len(result.Rows) != len(rows) || roundTripCount > 16 {
			t.Errorf("got %d rows, expected %d within 16 round trips", len(result.Rows), len(rows))
		}
	})
}
