package engine

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func openBenchmarkDB(b *testing.B, fs vfs.FS, sizes Sizes) *DB {
	db, err := Open(b.Context(), Config{FS: fs, Directory: b.TempDir(), Sizes: sizes, Logger: slog.Default()})
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, db.Close()) })
	return db
}

func evictTables(b *testing.B, db *DB) {
	for _, table := range db.ListFiles() {
		file, err := os.Open(table.Path)
		requireNoError(b, err)
		requireNoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		requireNoError(b, file.Close())
	}
}

// BenchmarkScan reads from six sorted runs, each with rows of every partition under random sort keys.
// Use -benchtime 300x.
func BenchmarkScan(b *testing.B) {
	const partitionCount = 500
	for _, isCold := range []bool{false, true} {
		sizes, random := NewSizes(1<<30, 0), rand.New(rand.NewPCG(1, 2))
		if isCold {
			sizes.CacheBytes, sizes.ResidentBytes = 2<<20, 2<<20
		}
		db := openBenchmarkDB(b, vfs.Default, sizes)
		for flush := range 6 {
			sets := newSets(0, flush, 0, 50*partitionCount)
			for i := range sets {
				sets[i].Key = fmt.Append(getPartition(kv.BucketedClass, 1, i%partitionCount), random.Uint64())
			}
			requireNoError(b, db.Flush(newLayer(sets...), []byte("state")))
		}
		for _, rowLimit := range []int{10, 10_000} {
			for _, usesOnlyPebble := range []bool{true, false} {
				rows := &Rows{Base: db.snapshots.latest, usesOnlyPebble: usesOnlyPebble}
				var iterator Iterator
				scanPartition := func(index int) {
					keys := kv.PrefixRange(getPartition(kv.BucketedClass, 1, index))
					if rowLimit > 10 {
						keys.End = kv.MaxKey
					}
					iterator.Open(rows)
					defer iterator.Close()
					iterator.StartScan(keys, false)
					for count := 0; count < rowLimit && iterator.ReadRow(); count++ {
					}
					requireNoError(b, iterator.GetError())
				}
				for index := range partitionCount {
					scanPartition(index)
				}
				time.Sleep(500 * time.Millisecond) // for the summaries
				b.Run(fmt.Sprintf("cold=%t/rows=%d/pebble=%t", isCold, rowLimit, usesOnlyPebble), func(b *testing.B) {
					for b.Loop() {
						if isCold {
							b.StopTimer()
							evictTables(b, db)
							b.StartTimer()
						}
						scanPartition(random.IntN(partitionCount))
					}
				})
			}
		}
	}
}

// BenchmarkRefreshView measures the work that each change and compaction adds for the tables that it leaves alone.
func BenchmarkRefreshView(b *testing.B) {
	const tableCount = 10_000
	db := openBenchmarkDB(b, vfs.NewMem(), NewSizes(1<<30, 0))
	var ingestions []kv.Mutation
	for index := range tableCount {
		ingestions = append(ingestions, newIngestion(getSpan(index, index+1), newSets('i', 0, index, index+1)))
	}
	requireNoError(b, db.Flush(newLayer(ingestions...), []byte("state")))
	for b.Loop() {
		db.resident.refreshView()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/tableCount, "ns/table")
}

// BenchmarkIngestCopy measures a page of one row, whose time must not grow with the count of tables.
func BenchmarkIngestCopy(b *testing.B) {
	for _, tableCount := range []int{1000, 10_000, 50_000} {
		b.Run(strconv.Itoa(tableCount), func(b *testing.B) {
			source, db := openBenchmarkDB(b, vfs.NewMem(), NewSizes(1<<30, 0)), openBenchmarkDB(b, vfs.NewMem(), NewSizes(1<<30, 0))
			for first := 0; first < tableCount; first += 1000 {
				var ingestions []kv.Mutation
				for index := first; index < first+1000; index++ {
					ingestions = append(ingestions, newIngestion(getSpan(index, index+1), newSets('i', 0, index, index+1)))
				}
				requireNoError(b, db.Flush(newLayer(ingestions...), []byte("state")))
			}
			requireNoError(b, source.Flush(newLayer(newSets('i', 0, 0, 1000)...), []byte("state")))
			rows, pageCount := Rows{Base: source.AcquireSnapshot()}, 0
			defer rows.Base.Release()
			for b.Loop() {
				span := getSpan(pageCount%1000, pageCount%1000+1)
				payload, _, err := rows.EncodeCopy(span, 1<<20)
				requireNoError(b, err)
				requireNoError(b, db.IngestCopy(span, payload, &localTransfer{}))
				pageCount++
			}
		})
	}
}
