package write

import (
	"context"
	"log/slog"
	"math/rand/v2"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// Config holds a Writer's dependencies. Registerer, Forward and DecodeWrite may be nil.
type Config struct {
	Store        kv.Store
	Catalog      *catalog.Cache
	Tokens       *token.Layout
	IndexMonitor *index.Monitor
	ChunkSize    record.ChunkSize
	Logger       *slog.Logger
	Registerer   prometheus.Registerer

	Router hotkey.Router
	Peers  *hotkey.Peers
	// Forward passes message to HandleForward on the node at address.
	Forward func(ctx context.Context, address string, message []byte) (reply []byte, err error)
	// DecodeWrite parses the Request.Body of a forwarded call.
	DecodeWrite func(operation Operation, body []byte) (*Request, error)
}

// Writer executes item writes. It is safe for concurrent use. Its goroutines end with its last call.
type Writer struct {
	config           Config
	store            kv.Store
	metrics          *writeMetrics
	queues           queueSet
	groupedWrites    hotkey.WriteCounter
	failedConditions hotkey.WriteCounter
	capabilities     kv.Capabilities
	directory        hotkey.Directory
	usages           hotkey.UsageSet
	refusals         refusalCache
	// reservationSalt makes the reservation ids of this node's queues its own.
	reservationSalt uint64
}

// NewWriter returns a Writer.
func NewWriter(config Config) *Writer {
	w := &Writer{config: config, store: config.Store, metrics: newWriteMetrics(config.Registerer), reservationSalt: rand.Uint64()}
	w.capabilities = config.Store.GetCapabilities()
	w.queues.writer, w.queues.queues = w, map[uint64]*queue{}
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lamina_write_queued_calls", Help: "Writes in this node's queues for contended items.",
	}, func() float64 { return float64(w.CountQueuedCalls()) })
	return w
}

// CountQueuedCalls returns the number of writes in this node's queues.
func (w *Writer) CountQueuedCalls() int { return w.queues.countCalls() }

// TakeGroupedWriteCounts returns the writes to contended items that have committed since its last call.
func (w *Writer) TakeGroupedWriteCounts() map[hotkey.Partition]int {
	return w.groupedWrites.TakeCounts()
}

// TakeFailedConditionCounts returns the conditions that have failed in this node's commits since its last call.
func (w *Writer) TakeFailedConditionCounts() map[hotkey.Partition]int {
	return w.failedConditions.TakeCounts()
}

// countFailedConditions follows the commit of c.result.
func (w *Writer) countFailedConditions(c *call) {
	for _, failure := range c.result.failures {
		if !c.isReplay && failure.validationMessage == "" {
			target := &c.targets[failure.actionIndex]
			w.failedConditions.AddWrites(hotkey.Partition{TableID: target.Table.ID, Hash: target.PartitionHash}, 1)
		}
	}
}
