package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/durable"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// handoffDirectorySuffix names a sibling of the storage directory, which a reset does not erase.
	handoffDirectorySuffix = "-handoff"
	handoffNameFormat      = "node-%d-epoch-%d"
	// A keeper leaves this much of its disk free, or a fifth of a smaller disk,
	// so that it stops before placement would move its own ranges away.
	handoffReserveBytes   = 4 << 30
	handoffReserveDivisor = 5
)

// handoffFiles is the directory of one handoff log. Each file is a wire.HandoffChunk,
// is replaced only atomically, and is named by the version that precedes its first step.
type handoffFiles struct {
	fs        vfs.FS
	directory string
}

func (c *Config) getHandoffRoot() string { return c.Directory + handoffDirectorySuffix }

func (c *Config) getHandoffFiles(handoff wire.Handoff) handoffFiles {
	return handoffFiles{c.FS, c.FS.PathJoin(c.getHandoffRoot(), fmt.Sprintf(handoffNameFormat, handoff.Node, handoff.Epoch))}
}

// removeEndedHandoffs deletes the handoff logs that topology proves to have ended.
func (c *Config) removeEndedHandoffs(topology *wire.Topology) error {
	names, err := listDirectory(c.FS, c.getHandoffRoot())
	for _, name := range names {
		stored := wire.Handoff{Keeper: c.ID}
		if _, err := fmt.Sscanf(name, handoffNameFormat, &stored.Node, &stored.Epoch); err != nil {
			continue
		}
		isStored := func(handoff wire.Handoff) bool {
			return handoff.Epoch == stored.Epoch && handoff.Keeper == stored.Keeper
		}
		if stored.Epoch <= topology.Epoch && !slices.ContainsFunc(topology.GetHandoffs(stored.Node), isStored) {
			err = errors.Join(err, c.FS.RemoveAll(c.getHandoffFiles(stored).directory))
		}
	}
	return err
}

// listDirectory treats a missing directory as an empty one.
func listDirectory(fs vfs.FS, directory string) ([]string, error) {
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (f handoffFiles) getPath(after kv.Version) string {
	return f.fs.PathJoin(f.directory, strconv.FormatUint(uint64(after), 10))
}

// listChunks returns the names of the chunks in ascending order.
func (f handoffFiles) listChunks() ([]kv.Version, error) {
	names, err := listDirectory(f.fs, f.directory)
	var versions []kv.Version
	for _, name := range names {
		if version, err := strconv.ParseUint(name, 10, 64); err == nil { // a temporary file has a suffix
			versions = append(versions, kv.Version(version))
		}
	}
	slices.Sort(versions)
	return versions, err
}

// readChunk returns the content of a file, and its last version. That of a corrupt chunk is after.
func (f handoffFiles) readChunk(after kv.Version) (content []byte, lastVersion kv.Version, err error) {
	file, err := f.fs.Open(f.getPath(after))
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	if content, err = io.ReadAll(file); err != nil {
		return nil, 0, err
	}
	chunk, err := wire.DecodeHandoffChunk(content)
	if errors.Is(err, wire.ErrCorruptHandoff) {
		return nil, after, nil
	} else if err != nil {
		return nil, 0, fmt.Errorf("%s: %w", f.getPath(after), err)
	}
	return content, chunk.GetLastVersion(), nil
}

// findChunk returns the chunk that continues the order after version, or nil if there is none.
func (f handoffFiles) findChunk(version kv.Version) ([]byte, error) {
	chunks, err := f.listChunks()
	index, _ := slices.BinarySearch(chunks, version+1)
	if err != nil || index == 0 {
		return nil, err
	}
	content, lastVersion, err := f.readChunk(chunks[index-1])
	if lastVersion <= version {
		return nil, err
	}
	return content, nil
}

// loadProgress returns the state of the log after a restart.
func (f handoffFiles) loadProgress(handoff wire.Handoff) (wire.HandoffReport, error) {
	report := wire.HandoffReport{Handoff: handoff, SavedVersion: handoff.Since}
	chunks, err := f.listChunks()
	if err != nil || len(chunks) == 0 {
		return report, err
	}
	for _, after := range chunks {
		info, err := f.fs.Stat(f.getPath(after))
		if err != nil {
			return report, err
		}
		report.Bytes += info.Size()
	}
	// The last chunk may be visible although its sync failed, so it is written again.
	after := chunks[len(chunks)-1]
	content, lastVersion, err := f.readChunk(after)
	if err == nil && content != nil {
		err = durable.WriteFile(f.fs, f.getPath(after), content)
	}
	report.SavedVersion = lastVersion
	return report, err
}

func (f handoffFiles) writeChunk(after kv.Version, content []byte) error {
	if err := durable.MakeDirectory(f.fs, f.directory); err != nil {
		return err
	}
	usage, err := f.fs.GetDiskUsage(f.directory)
	if err != nil {
		return err
	}
	if usage.AvailBytes < min(handoffReserveBytes, usage.TotalBytes/handoffReserveDivisor) {
		return fmt.Errorf("%s has only %d MiB free: %w", f.directory, usage.AvailBytes>>20, syscall.ENOSPC)
	}
	return durable.WriteFile(f.fs, f.getPath(after), content)
}
