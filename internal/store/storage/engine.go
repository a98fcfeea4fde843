package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	minMemtableBytes = 256 << 10
	maxMemtableBytes = 256 << 20
	// recentWrites gets 1 / recentWritesDivisor of the memory budget.
	recentWritesDivisor = 16
	// Filters are about 1% of the data, so at this ratio they fill a third of the cache.
	largeDataToCacheRatio = 32
	cheapCompactionBytes  = 16 << 20
	// Writes stall at either of these limits.
	maxMemtableCount = 4
	maxSublevelCount = 40
	// Files shrink to 1 / diskToFileRatio of a small disk, so that a compaction fits in its reserve.
	diskToFileRatio = 1000
	minFileBytes    = 64 << 10
)

// engine is a Pebble database with this package's options.
type engine struct {
	*pebble.DB
	disk          *retryingFS
	memtableBytes uint64
	cacheBytes    int64
	// isLarge means that the bottom level's Bloom filters do not fit in the cache.
	// Loading one then costs far more than the data block that it could save.
	isLarge atomic.Bool
	// hasCostlyCompactions means that the table files exceed cheapCompactionBytes.
	hasCostlyCompactions atomic.Bool
}

// newEngineOptions returns the tuning that journal/pebble-tuning.md explains.
func newEngineOptions(cacheBytes int64) *pebble.Options {
	memtableBytes := min(max(cacheBytes/8, minMemtableBytes), maxMemtableBytes)
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		CacheSize:          cacheBytes - cacheBytes/recentWritesDivisor, // Pebble charges the memtables to it
		MemTableSize:       uint64(memtableBytes),
		MaxOpenFiles:       16384,
		// Pebble's own write stalls cannot be cancelled, so the applier stalls instead.
		MemTableStopWritesThreshold: 1 << 20,
		L0StopWritesThreshold:       1 << 20,
		L0CompactionThreshold:       16, // Pebble compacts at half as many sublevels
		LBaseMaxBytes:               8 * memtableBytes,
		CompactionConcurrencyRange:  func() (int, int) { return 1, min(max(runtime.GOMAXPROCS(0)/2, 1), 4) },
	}
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0] = pebble.LevelOptions{ // the other levels inherit these
		BlockSize:      16 << 10,
		IndexBlockSize: 64 << 10,
		FilterPolicy:   bloom.FilterPolicy(10),
		Compression:    func() *sstable.CompressionProfile { return sstable.MinLZCompression },
	}
	options.Experimental.FileCacheShards = min(runtime.GOMAXPROCS(0), 4)
	options.Experimental.L0CompactionConcurrency = 12
	options.Experimental.ReadSamplingMultiplier = -1
	return options
}

// openEngine opens the database. It calls fail when Pebble finds corrupt data
// or the disk fails.
func openEngine(disk *retryingFS, config *Config, fail func(error)) (*engine, error) {
	options := newEngineOptions(config.CacheBytes)
	options.FS, options.Logger = tableBufferingFS{disk}, engineLogger{config.Logger, disk, fail}
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			fail(fmt.Errorf("file %s is corrupt", info.Path)) // the details may hold keys
		},
		BackgroundError: func(err error) {
			if errors.Is(err, syscall.EIO) {
				fail(err)
			} else if disk.filterError(err) != nil && !errors.Is(err, pebble.ErrCancelledCompaction) && !pebble.IsCorruptionError(err) {
				config.Logger.Error("a flush or compaction failed", "error", err.Error()) // without Pebble's stack trace
			}
		},
	}
	if err := disk.waitForSpace(config.Directory); err != nil {
		return nil, err
	}
	if usage, err := disk.GetDiskUsage(config.Directory); err == nil { // the node's report fails on an error
		options.TargetFileSizes[0] = min(options.TargetFileSizes[0], max(int64(usage.TotalBytes/diskToFileRatio), minFileBytes))
	}
	disk.isOpening.Store(true)
	defer disk.isOpening.Store(false)
	database, err := pebble.Open(config.Directory, options)
	if err == nil && disk.isAbandoned() {
		return nil, errors.Join(errAbandoned, database.Close())
	}
	return &engine{DB: database, disk: disk, memtableBytes: options.MemTableSize, cacheBytes: options.CacheSize}, err
}

// isEnvironmentError reports whether err, such as a missing permission, is no evidence of damaged data.
func isEnvironmentError(err error) bool {
	var code syscall.Errno
	return errors.Is(err, errUnknownFormat) || (errors.As(err, &code) && code != syscall.ENOENT && code != syscall.EIO)
}

// newFlushedIterator returns an iterator for point reads that ignores the memtables.
func (e *engine) newFlushedIterator() (*pebble.Iterator, error) {
	return e.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true, UseL6Filters: !e.isLarge.Load()})
}

// getBacklogPercent returns wire.StorageReport.BacklogPercent.
func (e *engine) getBacklogPercent() int {
	current := e.Metrics()
	// One memtable that fills while another is flushed is no backlog.
	const normalCount = 2
	queuedPercent := int(100*current.MemTable.Size/e.memtableBytes) - 100*normalCount
	sublevelPercent := 100 * int(current.Levels[0].Sublevels) / maxSublevelCount
	if e.disk.hasFailedCompactionWithin(time.Minute) {
		sublevelPercent = min(sublevelPercent, 99) // a stall would block the clears that free space
	}
	return max(queuedPercent/(maxMemtableCount+1-normalCount), sublevelPercent)
}

// observeSize updates isLarge and the gauges.
func (e *engine) observeSize(m *metrics) {
	current := e.Metrics()
	total := current.Total()
	e.isLarge.Store(total.TablesSize > largeDataToCacheRatio*e.cacheBytes)
	e.hasCostlyCompactions.Store(total.TablesSize > cheapCompactionBytes)
	m.diskBytes.Set(float64(current.DiskSpaceUsage()))
	m.readAmplification.Set(float64(current.ReadAmp()))
	if flushedBytes := current.Levels[0].TableBytesFlushed; flushedBytes > 0 {
		m.writeAmplification.Set(1 + float64(total.TableBytesCompacted)/float64(flushedBytes))
	}
}

// setBounds limits iterator to keys. Under the race detector Pebble panics on a seek to the empty key.
func setBounds(iterator *pebble.Iterator, keys kv.Range) {
	if len(keys.Begin) == 0 {
		keys.Begin = nil
	}
	iterator.SetBounds(keys.Begin, keys.End)
}

type engineLogger struct {
	logger *slog.Logger
	disk   *retryingFS
	fail   func(error)
}

func (engineLogger) Infof(string, ...any) {}

func (l engineLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("storage engine error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf stops all changes to the directory, as the exit that Pebble expects
// would, but leaves the node's other roles running.
func (l engineLogger) Fatalf(format string, arguments ...any) {
	l.disk.abandonDirectory()
	for _, argument := range arguments {
		if err, isError := argument.(error); isError {
			l.fail(fmt.Errorf("storage engine failure: %w", err))
			return
		}
	}
	panic(fmt.Sprintf(format, arguments...)) // a broken invariant of Pebble
}
