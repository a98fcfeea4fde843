package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/platform/durable"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// formatVersion covers every file in a data directory: it rises with each release
	// that writes one which the previous release cannot read. Every earlier version opens.
	formatVersion = 5
	identityFile  = "node.json"
	lockFile      = "LOCK"
)

// Identity is the content of identityFile, which names the owner of a data directory.
type Identity struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	Name          string `json:"name"`
	// DirectoryID is random, and tells apart the directories that one name has used. It is 0 before format version 3.
	DirectoryID uint64 `json:"directory_id,omitempty"`
	// GroupID is that of the sequencer group which the node has joined. It is 0 until it joins under format version 3.
	GroupID uint64 `json:"group_id,omitempty"`
}

// generateID returns a random id that is not 0 and is exact as a JSON number.
func generateID() uint64 { return 1 + rand.Uint64N(1<<53-1) }

// ReadIdentity returns the owner of a data directory. The error matches
// os.ErrNotExist if no node has used the directory.
func ReadIdentity(fs vfs.FS, directory string) (Identity, error) {
	var stored Identity
	path := fs.PathJoin(directory, identityFile)
	file, err := fs.Open(path)
	if err != nil {
		return stored, fmt.Errorf("cannot read %s as the data directory of a store node: %w", directory, err)
	}
	defer file.Close()
	if err := json.NewDecoder(file).Decode(&stored); err != nil {
		return stored, fmt.Errorf("%s is corrupt; delete it, and start the node that owns the directory: %w", path, err)
	}
	if stored.FormatVersion < 1 || stored.FormatVersion > formatVersion {
		return stored, fmt.Errorf("%s: format version %d is not among the supported versions 1 to %d; run a newer release", path, stored.FormatVersion, formatVersion)
	}
	return stored, nil
}

// LockDirectory excludes other processes from an existing data directory.
func LockDirectory(fs vfs.FS, directory string) (io.Closer, error) {
	lock, err := fs.Lock(fs.PathJoin(directory, lockFile))
	if err != nil {
		return nil, fmt.Errorf("cannot lock data directory %s; is another process using it? %w", directory, err)
	}
	return lock, nil
}

// claimDirectory creates and locks a data directory, unless it belongs to another node.
func claimDirectory(fs vfs.FS, directory string, expected Identity) (io.Closer, error) {
	if err := durable.MakeDirectory(fs, directory); err != nil {
		return nil, err
	}
	lock, err := LockDirectory(fs, directory)
	if err != nil {
		return nil, err
	}
	stored, err := ReadIdentity(fs, directory)
	if errors.Is(err, os.ErrNotExist) {
		err = writeJSON(fs, fs.PathJoin(directory, identityFile), expected)
	} else if err == nil && (stored.ClusterID != expected.ClusterID || stored.Name != expected.Name) {
		err = fmt.Errorf("data directory %s belongs to node %q of cluster %s, not to node %q of cluster %s",
			directory, stored.Name, stored.ClusterID, expected.Name, expected.ClusterID)
	}
	for _, role := range []wire.Role{wire.RoleSequencer, wire.RoleLog, wire.RoleStorage} {
		if err == nil {
			err = durable.MakeDirectory(fs, fs.PathJoin(directory, string(role)))
		}
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}
