//go:build fdb

package main

import (
	"log/slog"
	"os"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/fdb"
	"github.com/beacon-ledger/lamina/internal/restore"
)

var _ restore.ExternalStore = (*fdb.Store)(nil)

// openFoundationDB returns the store that the cluster file at path names, and a
// function that closes it. Only an API node contributes to the store's clocks.
func openFoundationDB(path string, isAPINode bool, logger *slog.Logger) (kv.Store, func(), error) {
	database, err := fdb.OpenDatabase(path)
	if err != nil {
		return nil, nil, err
	}
	if !isAPINode {
		store := fdb.NewCommandStore(database, nil)
		return store, store.Close, nil
	}
	hostname, err := os.Hostname()
	if err != nil {
		return nil, nil, err
	}
	store := fdb.NewStore(database, nil, fdb.WallClock{MachineName: hostname, Now: time.Now}, logger)
	return store, store.Close, nil
}
