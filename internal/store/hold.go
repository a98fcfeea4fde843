package store

import (
	"context"
	"encoding/json"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/platform/durable"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	holdFile = "hold.json"
	// The stored hold may trail the current one by holdSaveInterval, which only keeps more.
	holdSaveInterval = 10 * time.Second
	// A held log leaves holdReserveBytes free, or 15% of a small disk. Below that the status
	// reports the disk, and below two thirds of it placement refuses commits.
	holdReserveBytes = 3 << 30
)

// logHold keeps this node's batches and order records past the trim version, for
// a reader of the change feed. It is local to the node, so a slow reader delays
// nothing that waits for the trim version. It is stored, so that a restart of the
// whole cluster does not trim the log before the reader returns.
type logHold struct {
	fs   vfs.FS
	path string
	// version is 0 if nothing is held.
	version, savedVersion atomic.Uint64
	isSaving              atomic.Bool
}

// openLogHold starts without a hold if none is readable: the reader then sees kv.ErrHistoryLost at worst.
func openLogHold(fs vfs.FS, directory string, logger *slog.Logger) *logHold {
	hold := &logHold{fs: fs, path: fs.PathJoin(directory, holdFile)}
	file, err := fs.Open(hold.path)
	if err != nil {
		return hold
	}
	defer file.Close()
	var version uint64
	if err := json.NewDecoder(file).Decode(&version); err != nil {
		logger.Warn("ignoring the corrupt log hold", "path", hold.path, "error", err)
	}
	hold.version.Store(version)
	hold.savedVersion.Store(version)
	return hold
}

func (h *logHold) setVersion(_ context.Context, version kv.Version) (struct{}, error) {
	h.version.Store(uint64(version))
	saved := kv.Version(h.savedVersion.Load())
	if saved == version || (saved != 0 && saved < version && version-saved < wire.VersionsIn(holdSaveInterval)) {
		return struct{}{}, nil
	}
	if wasSaving := h.isSaving.Swap(true); wasSaving {
		return struct{}{}, nil
	}
	defer h.isSaving.Store(false)
	content, _ := json.Marshal(version) // an integer always encodes
	err := durable.WriteFile(h.fs, h.path, content)
	if err == nil {
		h.savedVersion.Store(uint64(version))
	}
	return struct{}{}, err
}

// limitTrim returns the version up to which the log may be deleted.
func (h *logHold) limitTrim(trimVersion kv.Version) kv.Version {
	held := kv.Version(h.version.Load())
	if held == 0 || held >= trimVersion || trimVersion-held > wire.VersionsIn(wire.MaxHoldAge) {
		return trimVersion
	}
	return held
}

// limitBatchTrim is limitTrim while the commit log takes at most a fifth of the space available to it.
func (h *logHold) limitBatchTrim(trimVersion kv.Version, report *wire.Report) kv.Version {
	if max(4*uint64(report.Log.RetainedBytes), min(holdReserveBytes, report.DiskTotalBytes*15/100)) > report.DiskFreeBytes {
		return trimVersion
	}
	return h.limitTrim(trimVersion)
}
