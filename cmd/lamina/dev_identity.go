package main

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/platform/durable"
)

// devOriginFile holds the path of the data directory in which the backup started in the default location.
const devOriginFile = "backup-origin"

// resolveDevClusterID returns the backupOptions.clusterID of `lamina dev`. A change of it starts a new backup source.
//
// A copy of the directory differs only in its path, so the path is the id in a location that copies can share.
// The default location is copied with the directory, so its id is empty. Only one of the directories that
// have such a source may take it to a --backup-url: the one that devOriginFile names.
func resolveDevClusterID(ctx context.Context, backend kv.Store, directory string, hasBackupURL bool) (string, error) {
	path, err := filepath.Abs(directory)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return "", err
	}
	if !hasBackupURL {
		return "", recordBackupOrigin(ctx, backend, path)
	}
	origin, err := os.ReadFile(filepath.Join(path, devOriginFile))
	if errors.Is(err, fs.ErrNotExist) || (err == nil && string(origin) != path) {
		return path, nil
	}
	return "", err
}

// recordBackupOrigin writes devOriginFile unless the store has a backup source, which a copy may have too.
func recordBackupOrigin(ctx context.Context, backend kv.Store, path string) error {
	var states [][]byte
	err := kv.RunTransaction(ctx, backend, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
		states, err = transaction.Get(ctx, keys.BackupCoordinator())
		return err
	})
	if err != nil || states[0] != nil {
		return err
	}
	return durable.WritePrivateFile(filepath.Join(path, devOriginFile), []byte(path))
}
