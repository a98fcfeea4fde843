package lsm

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/durable"
	"github.com/beacon-ledger/lamina/internal/store/storage/sstable"
)

const (
	// formatVersion covers the manifest, the caller's state and the tables.
	formatVersion = 2
	manifestName  = "MANIFEST"
	tableSuffix   = ".sst"
	checksumSize  = 8
)

// manifest is stored as JSON, followed by its XXH3 checksum. Each commit replaces the file.
type manifest struct {
	FormatVersion   int
	LastTableNumber uint32
	State           []byte
	Runs            []run
}

func (t *Tree) getPath(name string) string { return t.options.FS.PathJoin(t.options.Directory, name) }

func (t *Tree) getTablePath(number uint32) string {
	return t.getPath(fmt.Sprintf("%08d%s", number, tableSuffix))
}

func (t *Tree) writeManifest(runs []run, hasNewTables bool) error {
	if hasNewTables {
		if err := durable.SyncDirectory(t.options.FS, t.options.Directory); err != nil {
			return err
		}
	}
	content, _ := json.Marshal(manifest{formatVersion, t.lastTableNumber.Load(), t.state, runs}) // no field can fail
	return durable.WriteFile(t.options.FS, t.getPath(manifestName), binary.LittleEndian.AppendUint64(content, xxh3.Hash(content)))
}

func (t *Tree) readManifest() (stored manifest, err error) {
	file, err := t.options.FS.Open(t.getPath(manifestName))
	if errors.Is(err, os.ErrNotExist) {
		return stored, fmt.Errorf("%w: the directory has tables but no %s", ErrCorrupt, manifestName)
	} else if err != nil {
		return stored, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return stored, err
	}
	end := len(content) - checksumSize
	if end < 0 || xxh3.Hash(content[:end]) != binary.LittleEndian.Uint64(content[end:]) {
		return stored, fmt.Errorf("%w: checksum mismatch in %s", ErrCorrupt, manifestName)
	}
	if err = json.Unmarshal(content[:end], &stored); stored.FormatVersion != formatVersion {
		err = fmt.Errorf("%w: version %d, expected %d", ErrUnknownFormat, stored.FormatVersion, formatVersion)
	}
	return stored, err
}

// loadRuns opens the tables of the manifest and deletes all others. It initializes a new directory.
func (t *Tree) loadRuns() (runs []run, err error) {
	fs := t.options.FS
	if err := durable.MakeDirectory(fs, t.options.Directory); err != nil {
		return nil, err
	}
	names, err := fs.List(t.options.Directory)
	if err != nil {
		return nil, err
	}
	isTable := func(name string) bool { return strings.HasSuffix(name, tableSuffix) }
	if !slices.Contains(names, manifestName) && !slices.ContainsFunc(names, isTable) {
		return nil, t.writeManifest(nil, false)
	}
	// The last process may have ended between the manifest's rename and its sync.
	if err := durable.SyncDirectory(fs, t.options.Directory); err != nil {
		return nil, err
	}
	stored, err := t.readManifest()
	if err != nil {
		return nil, err
	}
	t.state = stored.State
	t.lastTableNumber.Store(stored.LastTableNumber)
	var group errgroup.Group
	for _, r := range stored.Runs {
		group.Go(func() error { return t.openExtents(r.Extents) })
	}
	err = group.Wait()
	tablesByPath := map[string]*tableFile{}
	for _, r := range stored.Runs {
		for _, file := range r.Extents.listTables() {
			if file != nil {
				tablesByPath[t.getTablePath(file.Number)] = file
			}
		}
	}
	for _, name := range names {
		if err == nil && isTable(name) && tablesByPath[t.getPath(name)] == nil {
			err = fs.Remove(t.getPath(name))
		}
	}
	if err != nil {
		for _, file := range tablesByPath {
			_ = file.Close() // nothing was written to it
		}
	}
	return stored.Runs, err
}

// openExtents sets the unexported fields of extents, and verifies the first block of each.
func (t *Tree) openExtents(extents extentList) (err error) {
	for i := range extents {
		e, hasEntries := &extents[i], false
		if i > 0 && e.TableNumber == extents[i-1].TableNumber {
			e.table = extents[i-1].table
		} else if e.table, err = t.openTable(e.TableNumber, e.TableSize); err != nil {
			return err
		}
		if *e, hasEntries, err = clipExtent(*e, allKeys); err != nil {
			return err
		} else if !hasEntries {
			return fmt.Errorf("%w: table %d lacks the keys that %s lists", ErrCorrupt, e.TableNumber, manifestName)
		}
	}
	return nil
}

// openTable returns a table with no reference.
func (t *Tree) openTable(number uint32, size int64) (*tableFile, error) {
	file, err := t.options.FS.Open(t.getTablePath(number))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: table %d is missing", ErrCorrupt, number)
	} else if err != nil {
		return nil, err
	}
	table, err := sstable.OpenTable(file, number, size, t.cache)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	t.DiskBytes.Add(size)
	return &tableFile{Table: table, Closer: file}, nil
}
