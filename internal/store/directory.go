package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/durable"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	formatVersion = 1
	identityFile  = "node.json"
)

// identity is the content of identityFile.
type identity struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	Name          string `json:"name"`
}

// claimDirectory creates and locks a data directory, unless it belongs to another node.
func claimDirectory(fs vfs.FS, directory string, expected identity) (io.Closer, error) {
	for _, role := range []wire.Role{wire.RoleSequencer, wire.RoleLog, wire.RoleStorage} {
		if err := durable.MakeDirectory(fs, fs.PathJoin(directory, string(role))); err != nil {
			return nil, err
		}
	}
	lock, err := fs.Lock(fs.PathJoin(directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock data directory %s; is another process using it? %w", directory, err)
	}
	if err := checkIdentity(fs, fs.PathJoin(directory, identityFile), expected); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", directory, err), lock.Close())
	}
	return lock, nil
}

func checkIdentity(fs vfs.FS, path string, expected identity) error {
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		content, _ := json.Marshal(expected) // identity has no field that can fail
		return durable.WriteFile(fs, path, content)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	var stored identity
	switch err := json.NewDecoder(file).Decode(&stored); {
	case err != nil:
		return fmt.Errorf("%s is corrupt; delete it if the directory belongs to node %q: %w", identityFile, expected.Name, err)
	case stored.FormatVersion != expected.FormatVersion:
		return fmt.Errorf("format version %d is not the supported version %d; run a newer release", stored.FormatVersion, expected.FormatVersion)
	case stored != expected:
		return fmt.Errorf("it belongs to node %q of cluster %s, not to node %q of cluster %s", stored.Name, stored.ClusterID, expected.Name, expected.ClusterID)
	}
	return nil
}
