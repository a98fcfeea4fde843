// Package control executes the calls on tables and streams, as opposed to items. Each
// is one store transaction, and a change takes effect at most once for its token.
package control

import (
	"log/slog"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/importer"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/stream"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// Config holds a Controller's dependencies.
type Config struct {
	Store     kv.Store
	Catalog   *catalog.Cache
	Tokens    *token.Layout
	Streams   *stream.Reader
	ChunkSize record.ChunkSize
	Logger    *slog.Logger
	// Backups is nil if the node has no backup location.
	Backups *backup.Runner
	Imports *importer.Runner
	Buckets blob.Buckets
}

// Controller executes schema and stream calls. It is safe for concurrent use.
type Controller struct{ config Config }

// NewController returns a Controller.
func NewController(config Config) *Controller { return &Controller{config} }
