package conflict

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/platform/runtimetune"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// generateBatch fills transactions with five random 32-byte keys each, which they read and write.
func generateBatch(transactions []wire.Transaction, readVersion kv.Version) {
	var key [32]byte
	for i := range transactions {
		keys := transactions[i].Reads[:0]
		for range 5 {
			binary.LittleEndian.PutUint64(key[4:], rand.Uint64())
			keys = keys.Append(key[:], nil)
		}
		transactions[i] = wire.Transaction{ReadVersion: readVersion, Reads: keys, Writes: keys}
	}
}

// BenchmarkDecide reports the serial part of a verdict with a full history, by rate and by age of the read.
func BenchmarkDecide(b *testing.B) {
	if err := runtimetune.Apply(true); err != nil { // huge pages, as on a store node
		b.Fatal(err)
	}
	for _, rate := range []int{150_000, 1_000_000} {
		table, version, transactions := NewTable(1, 1<<30), kv.Version(10_000_000), make([]wire.Transaction, 20)
		var elapsed time.Duration
		var abortCount int
		decideBatch := func(readAge time.Duration) {
			version += kv.Version(len(transactions) * 1_000_000 / rate)
			generateBatch(transactions, version-wire.VersionsIn(readAge))
			prepared, startTime := Seed(1).PrepareTransactions(transactions), time.Now()
			table.Expire(version)
			table.PrefetchKeys(prepared)
			for i := range prepared {
				if verdict, _ := table.Decide(&prepared[i], version); verdict != Committed {
					abortCount++
				}
			}
			elapsed += time.Since(startTime)
		}
		for range 6 * rate / len(transactions) {
			decideBatch(time.Millisecond)
		}
		for _, readAge := range []time.Duration{30 * time.Millisecond, time.Second, 4900 * time.Millisecond} {
			b.Run(fmt.Sprintf("rate=%d/read_age=%v", rate, readAge), func(b *testing.B) {
				elapsed, abortCount = 0, 0
				for b.Loop() {
					decideBatch(readAge)
				}
				transactionCount := float64(b.N * len(transactions))
				b.ReportMetric(float64(elapsed)/transactionCount, "ns/transaction")
				b.ReportMetric(100*float64(abortCount)/transactionCount, "%aborted")
			})
		}
	}
}
