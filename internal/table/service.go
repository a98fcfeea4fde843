// Package table maps DynamoDB's tables, indexes and streams onto a kv.Store.
//
// Each call is one store transaction. A write commits its items, index entries,
// stream records and idempotency token together; a read uses one fresh snapshot.
// A Service holds only caches and hints, so any number of them can share a store.
//
// The caller validates what the request alone shows (parameter ranges and
// combinations, action counts, expressions) and replaces ARNs by table names.
// The Service validates keys, duplicate items and item sizes. A call's context
// must end within token.MaxCallDuration. Responses may refer to their request.
package table

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// Config holds a Service's dependencies. Only Store is required.
type Config struct {
	Store      kv.Store
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// ChunkSize defaults to record.DefaultChunkSize.
	ChunkSize record.ChunkSize

	// PeerAddress is where other API nodes reach this one's HandleForward. If it
	// is empty, writes to contended items are grouped on this node only.
	PeerAddress string
	// Forward passes message to HandleForward on the node at address.
	Forward func(ctx context.Context, address string, message []byte) (reply []byte, err error)
	// DecodeWrite parses the WriteRequest.Body of a forwarded call.
	DecodeWrite func(operation WriteOperation, body []byte) (*WriteRequest, error)
}

// Service executes table and stream calls. It is safe for concurrent use.
type Service struct {
	config  Config
	store   kv.Store
	logger  *slog.Logger
	catalog *catalog.Cache
}

// NewService returns a Service. It starts no goroutine; see Run.
func NewService(config Config) *Service {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.ChunkSize == 0 {
		config.ChunkSize = record.DefaultChunkSize
	}
	return &Service{config: config, store: config.Store, logger: config.Logger, catalog: catalog.NewCache(config.Store)}
}
