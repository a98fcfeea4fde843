//go:build fdb

package main

import (
	"log/slog"
	"os"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/fdb"
)

// openFoundationDB returns the store that the cluster file at path names, and a
// function that closes it.
func openFoundationDB(path string, logger *slog.Logger) (kv.Store, func(), error) {
	database, err := fdb.OpenDatabase(path)
	if err != nil {
		return nil, nil, err
	}
	hostname, err := os.Hostname()
	if err != nil {
		return nil, nil, err
	}
	store := fdb.NewStore(database, nil, fdb.WallClock{MachineName: hostname, Now: time.Now}, logger)
	return store, store.Close, nil
}
