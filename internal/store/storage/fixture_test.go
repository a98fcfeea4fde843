package storage

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/logreader"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/storage/replica"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const stepInterval = 2 * time.Millisecond

// localNode drives an applier and a read worker directly, with no network. It owns every key.
type localNode struct {
	*applier
	t      testing.TB
	worker readWorker
}

func requireNoError(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func newLocalNode(t testing.TB, fs vfs.FS, directory string, cacheBytes int64) *localNode {
	return newSizedNode(t, fs, directory, engine.NewSizes(cacheBytes, 1))
}

func newSizedNode(t testing.TB, fs vfs.FS, directory string, sizes engine.Sizes) *localNode {
	s := &Storage{config: Config{ID: 1, Logger: slog.Default()}, metrics: newMetrics(nil)}
	fail := func(err error) { t.Error(err) }
	database, err := engine.Open(t.Context(), engine.Config{
		FS: fs, Directory: directory, Sizes: sizes, Logger: s.config.Logger,
		OnFailure: fail, OnReadFailure: func(path string) { t.Errorf("a read of %s failed", path) }, OnDiskFull: func() { t.Error("the disk is full") },
	})
	requireNoError(t, err)
	topology := new(wire.Topology).Apply([]wire.Change{
		{Initialize: 1}, {PutNode: &wire.Node{ID: 1}}, {Assign: &wire.KeyRange{Replicas: []wire.NodeID{1}}},
	})
	a := newApplier(s, database, appliedState{spans: replica.NewMap(nil, replica.Stored{})}, &wire.OrderPosition{Version: 1, Topology: topology})
	t.Cleanup(func() {
		a.workers.Wait()
		requireNoError(t, a.closeDatabase())
	})
	return &localNode{applier: a, t: t, worker: readWorker{reader: newReader(t.Context(), a)}}
}

func encodeMutations(mutations ...kv.Mutation) (encoded wire.Mutations) {
	for i := range mutations {
		encoded = encoded.Append(0, &mutations[i])
	}
	return encoded
}

// commitStep applies one order record in which the transactions at positions 0 to 15 commit.
func (n *localNode) commitStep(mutations wire.Mutations) {
	batch := wire.OrderedBatch{Version: n.version + wire.VersionsIn(stepInterval), Committed: wire.Bitmap{0xFF, 0xFF}}
	current := n.pipeline.assignment
	requireNoError(n.t, n.waitForBacklog(n.t.Context()))
	requireNoError(n.t, n.applyStep(&step{&wire.OrderRecord{Version: batch.Version}, current, current, []logreader.Slice{{Batch: &batch, Mutations: mutations}}}))
}

// advanceSearch finishes the search for empty spans that is in progress, or starts one.
func (n *localNode) advanceSearch() {
	if n.emptySpans.isSearching {
		n.emptySpans.finishSearch(<-n.emptySpans.searchFinished)
		n.emptySpans.searchTime = time.Time{}
	} else {
		n.startEmptySpanSearch()
	}
}

func (n *localNode) runRead(operation wire.ReadOperation) wire.ReadResult {
	requireNoError(n.t, n.worker.executeRequest(operation.Append(nil)))
	result, _, err := wire.DecodeReadResult(n.worker.response)
	requireNoError(n.t, err)
	return result
}

func newGet(version kv.Version, key []byte) wire.ReadOperation {
	return wire.ReadOperation{Version: version, RangeRead: kv.RangeRead{Range: kv.Range{Begin: key}}}
}

func newScan(version kv.Version, keys kv.Range, rowLimit int, isReverse bool) wire.ReadOperation {
	return wire.ReadOperation{Version: version, IsScan: true, RangeRead: kv.RangeRead{
		Range: keys, RowLimit: rowLimit, ByteLimit: wire.MaxScanBytes, Reverse: isReverse,
	}}
}

// advanceFlush finishes the flush that is in progress, or starts one.
func (n *localNode) advanceFlush() {
	if n.flusher.finished != nil {
		requireNoError(n.t, n.waitForFlush())
	} else {
		n.startFlush()
	}
}

// executeRequest sets w.response.
func (w *readWorker) executeRequest(request []byte) error {
	operations, err := wire.DecodeReadOperations(nil, request)
	if err != nil {
		return err
	}
	return w.executeCall(readCall{operations: operations})
}
