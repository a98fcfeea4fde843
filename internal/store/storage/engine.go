package storage

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/store/storage/lsm"
)

const (
	// A write buffer gets 1 / bufferDivisor of the memory budget. Two are in memory
	// for part of the time, and the garbage collector needs room too.
	bufferDivisor  = 6
	minBufferBytes = 256 << 10
	maxBufferBytes = 384 << 20
	// The block cache gets 1 / cacheDivisor of the memory budget.
	cacheDivisor = 3
	// A table is at most 1 / tableDivisor of the free space, so that a merge fits on a nearly full disk.
	tableDivisor  = 256
	minTableBytes = 64 << 10
	maxTableBytes = 32 << 20
)

// engine is an LSM tree with this package's options.
type engine struct {
	*lsm.Tree
	// bufferBytes is the size at which a write buffer is flushed.
	bufferBytes int
}

// openEngine opens the database. It calls fail when a compaction finds corrupt data or the disk fails.
func openEngine(disk vfs.FS, config *Config, fail func(error)) (*engine, appliedState, error) {
	tree, encodedState, err := lsm.Open(lsm.Options{
		FS: disk, Directory: config.Directory, CacheBytes: config.CacheBytes / cacheDivisor,
		GetTableSize: func() int64 {
			usage, err := disk.GetDiskUsage(config.Directory)
			if err != nil { // the node's report fails too
				return maxTableBytes
			}
			return int64(min(max(usage.AvailBytes/tableDivisor, minTableBytes), maxTableBytes))
		},
		OnBackgroundError: func(err error) {
			if isDataError(err) || errors.Is(err, lsm.ErrCommitFailed) {
				fail(err)
			} else {
				config.Logger.Error("a compaction failed", "error", err)
			}
		},
	})
	if err != nil {
		return nil, appliedState{}, err
	}
	state, err := decodeState(encodedState)
	if err != nil {
		return nil, state, errors.Join(err, tree.Close())
	}
	return &engine{tree, int(min(max(config.CacheBytes/bufferDivisor, minBufferBytes), maxBufferBytes))}, state, nil
}

// isDataError reports whether err shows that stored data is damaged.
func isDataError(err error) bool {
	return errors.Is(err, lsm.ErrCorrupt) || errors.Is(err, syscall.EIO)
}

// isEnvironmentError reports whether err, such as a missing permission, is no evidence of damaged data.
func isEnvironmentError(err error) bool {
	var code syscall.Errno
	return errors.Is(err, lsm.ErrUnknownFormat) || (!isDataError(err) && errors.As(err, &code) && code != syscall.ENOENT)
}

// observeSize updates the gauges.
func (e *engine) observeSize(m *metrics) {
	runs := e.AcquireRuns()
	defer runs.ReleaseReference()
	m.diskBytes.Set(float64(e.DiskBytes.Load()))
	m.readAmplification.Set(float64(runs.CountRuns()))
	if flushedBytes := e.FlushedBytes.Load(); flushedBytes > 0 {
		m.writeAmplification.Set(1 + float64(e.CompactedBytes.Load())/float64(flushedBytes))
	}
}
