package storage

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	// methodReadHandoff takes a handoffRequest as JSON. It returns the encoded
	// wire.HandoffChunk that continues the order, or nothing if the keeper has none.
	methodReadHandoff rpc.Method = 97

	// A chunk is saved at maxChunkBytes, or after chunkSaveInterval. Below
	// minChunkBytes it is then extended and saved again, so idle time adds few files.
	maxChunkBytes     = 4 << 20
	minChunkBytes     = 64 << 10
	chunkSaveInterval = 3 * time.Second
	// keeperTurnInterval lets each pull of a keeper carry many slices.
	keeperTurnInterval = 10 * time.Millisecond
)

var errSpansChanged = errors.New("the absent node's ranges have changed")

type handoffRequest struct {
	Handoff wire.Handoff
	After   kv.Version
}

// keeper writes the handoff logs that the topology assigns to this node. It follows
// the order as the absent node would, and does not use this node's database.
type keeper struct {
	storage *Storage

	mu      sync.Mutex
	reports map[wire.Handoff]wire.HandoffReport
}

func (k *keeper) getReports() []wire.HandoffReport {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Collect(maps.Values(k.reports))
}

func (k *keeper) setReport(report wire.HandoffReport) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.reports == nil {
		k.reports = map[wire.Handoff]wire.HandoffReport{}
	}
	k.reports[report.Handoff] = report
}

func (k *keeper) deleteReport(handoff wire.Handoff) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.reports, handoff)
}

func (k *keeper) handleRead(_ context.Context, payload []byte) ([]byte, error) {
	var request handoffRequest
	if err := json.Unmarshal(payload, &request); err != nil {
		return nil, err
	}
	return k.storage.config.getHandoffFiles(request.Handoff).findChunk(request.After)
}

// run starts and stops a writer for each handoff until ctx ends.
func (k *keeper) run(ctx context.Context) {
	config := &k.storage.config
	stopFunctions := map[wire.Handoff]func(){}
	var known *wire.Topology
	for wait.Sleep(ctx, wire.ReportInterval) {
		topology := config.Locator.GetTopology()
		if topology.Epoch == 0 || (known != nil && slices.Equal(known.Handoffs, topology.Handoffs)) {
			continue
		}
		for handoff, stop := range stopFunctions {
			if !slices.Contains(topology.Handoffs, handoff) {
				stop()
				delete(stopFunctions, handoff)
				k.deleteReport(handoff)
			}
		}
		for _, handoff := range topology.Handoffs {
			if handoff.Keeper == config.ID && stopFunctions[handoff] == nil {
				stopFunctions[handoff] = k.startWriter(ctx, handoff)
			}
		}
		if err := config.removeEndedHandoffs(topology); err == nil { // otherwise the next round repeats it
			known = topology
		}
	}
	for _, stop := range stopFunctions {
		stop()
	}
}

// startWriter extends a handoff log until stop is called, or the commit log is trimmed past its end.
func (k *keeper) startWriter(ctx context.Context, handoff wire.Handoff) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	worker.Go(func() {
		logger := k.storage.config.Logger.With("absent_node_id", handoff.Node)
		for {
			err := k.followOrder(ctx, handoff)
			if ctx.Err() != nil || errors.Is(err, errTrimmed) {
				return
			}
			if !errors.Is(err, errSpansChanged) {
				logger.Error("writing a handoff log failed", "error", err)
				wait.Sleep(ctx, chunkSaveInterval)
			}
		}
	})
	return func() {
		cancel()
		worker.Wait()
	}
}

// handoffWriter collects the steps of one absent node for a fixed set of keys.
type handoffWriter struct {
	keeper *keeper
	files  handoffFiles
	report wire.HandoffReport

	// chunk holds the steps after firstVersion up to version, in chunkBytes.
	chunk                 wire.HandoffChunk
	firstVersion, version kv.Version
	chunkBytes            int
	// savedChunkBytes is the size of the file that the next save replaces.
	savedChunkBytes int
	saveTime        time.Time
}

// followOrder resumes a handoff log, and returns only an error.
func (k *keeper) followOrder(ctx context.Context, handoff wire.Handoff) error {
	config := k.storage.config
	w := handoffWriter{keeper: k, files: config.getHandoffFiles(handoff), saveTime: time.Now()}
	var err error
	if w.report, err = w.files.loadProgress(handoff); err != nil {
		return err
	}
	k.setReport(w.report)
	// The newest topology serves for older versions too: the keys that the node has lost
	// since are of no use to it, and it copies those that it has gained.
	keys := newAssignment(config.Locator.GetTopology(), handoff.Node)
	keys.isFixed = true
	w.chunk.Spans, w.firstVersion, w.version = keys.owned, w.report.SavedVersion, w.report.SavedVersion

	// No slice is pushed to this feed, and it does not count in the node's metrics.
	feed := &Storage{config: config, metrics: newMetrics(nil), pushed: newSliceBuffer()}
	records, steps := newSubscriber(feed, w.version), newPipeline(feed, keys)
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	defer worker.Wait()
	defer cancel()
	worker.Go(func() { records.run(ctx) })
	for wait.Sleep(ctx, keeperTurnInterval) {
		if records.isTrimmed() {
			return errTrimmed
		}
		feed.acceptedLossVersion.Store(k.storage.acceptedLossVersion.Load())
		steps.addRecords(records.takeRecords(maxPendingSteps - len(steps.steps)))
		steps.collectPulls()
		for next := steps.takeStep(); next != nil; next = steps.takeStep() {
			if err := w.addStep(next); err != nil {
				return err
			}
		}
		delay := steps.startPulls(wire.ReportInterval)
		select {
		case <-records.arrived:
		case <-steps.pullFinished:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (w *handoffWriter) addStep(next *step) error {
	mutations, err := next.appendCommitted(nil, &loadTracker{})
	if err != nil {
		return err
	}
	saved := wire.HandoffStep{Version: next.record.Version, Changes: next.record.Changes}
	for i := range mutations {
		mutations[i].AddNumber = 0 // the value has its correction
		saved.Mutations = saved.Mutations.Append(0, &mutations[i])
	}
	w.version, w.chunkBytes = saved.Version, w.chunkBytes+len(saved.Mutations)
	isDue := w.chunkBytes >= maxChunkBytes || time.Since(w.saveTime) >= chunkSaveInterval
	if isDue || len(saved.Mutations) > 0 || len(saved.Changes) > 0 {
		w.chunk.Steps = append(w.chunk.Steps, saved)
	}
	if isDue {
		return w.saveChunk()
	}
	return nil
}

// saveChunk makes the steps durable. The last one must be that of w.version.
func (w *handoffWriter) saveChunk() error {
	content := w.chunk.Encode()
	if err := w.files.writeChunk(w.firstVersion, content); err != nil {
		return err
	}
	w.report.SavedVersion = w.version
	w.report.Bytes += int64(len(content) - w.savedChunkBytes)
	w.keeper.setReport(w.report)
	w.savedChunkBytes, w.saveTime = len(content), time.Now()
	if len(content) < minChunkBytes {
		return nil
	}
	w.chunk.Steps, w.firstVersion = nil, w.version
	w.chunkBytes, w.savedChunkBytes = 0, 0
	if !slices.EqualFunc(w.chunk.Spans, w.keeper.storage.config.Locator.GetTopology().GetSpans(w.report.Node), isSameSpan) {
		return errSpansChanged
	}
	return nil
}

func isSameSpan(a, b kv.Range) bool {
	return slices.Equal(a.Begin, b.Begin) && slices.Equal(a.End, b.End)
}
