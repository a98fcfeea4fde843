//go:build !fdb

package main

import (
	"errors"
	"log/slog"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func openFoundationDB(string, bool, *slog.Logger) (kv.Store, func(), error) {
	return nil, nil, errors.New("--fdb-cluster-file needs a build with FoundationDB support: " +
		"run `go build -tags fdb ./cmd/lamina` (see docs/operate/foundationdb.md)")
}
