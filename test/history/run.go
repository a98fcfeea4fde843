package history

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Config describes a run. Only Transport and NodeCount are required.
type Config struct {
	Transport Transport
	NodeCount int
	// Seed selects the calls and names the tables and tokens. Runs that share a
	// cluster need different seeds.
	Seed uint64
	// ClientCount is the number of writing clients; the default is 4 per node.
	// Each node also has one client that only reads.
	ClientCount int
	// CallInterval is a client's mean pause between calls; the default is 10 ms.
	CallInterval time.Duration
	// AlignsCalls makes the clients start their calls together, at the multiples of
	// CallInterval. That gives many concurrent calls at a low rate.
	AlignsCalls bool
	// MaxPayloadBytes bounds the large items; the default is 120 kB.
	MaxPayloadBytes int
	// WarmWriteUnits, if set, is the tables' WarmThroughput, which pre-splits them.
	WarmWriteUnits int
	// HasKindIndex gives the accounts an index that projects their balances.
	HasKindIndex bool
	// OmitsPartiQL suits a run that starts on release 0.1.0.
	OmitsPartiQL bool
	// FollowsFeed adds a consumer of GetTransactions.
	FollowsFeed bool
	// StreamRetention is the server's, if the run may last longer. No outage may.
	StreamRetention time.Duration
	// Deadline, if set, is the longest time that an attempt may take. Leave it
	// zero when API nodes are paused or cut off from the clients.
	Deadline time.Duration
}

// Run is a workload in progress. End it with Finish or Close.
type Run struct {
	recorder
	config       Config
	streamARNs   map[string]string // by table
	loadStart    time.Duration
	commitCount  atomic.Int64
	callInterval atomic.Int64 // a time.Duration

	cancelCalls context.CancelCauseFunc
	stopLoad    context.CancelFunc
	clients     sync.WaitGroup
	consumers   errgroup.Group
	// isQuiescent tells the consumers that no further write can commit.
	isQuiescent atomic.Bool
	// feed belongs to readFeed until that returns.
	feed [][]StreamRecord
}

// Start creates the tables and starts the clients and stream consumers.
// ctx bounds only the setup.
func Start(ctx context.Context, config Config) (*Run, error) {
	config.ClientCount = cmp.Or(config.ClientCount, 4*config.NodeCount)
	config.CallInterval = cmp.Or(config.CallInterval, 10*time.Millisecond)
	config.MaxPayloadBytes = cmp.Or(config.MaxPayloadBytes, 120_000)
	if config.NodeCount < 1 || config.ClientCount < 1 || config.CallInterval < 0 || config.MaxPayloadBytes < 0 {
		return nil, errors.New("the node count, client count, call interval and payload size must be positive")
	}
	r := &Run{
		recorder: recorder{encoder: encoder{config.Seed}, transport: config.Transport, nodeCount: config.NodeCount, startTime: time.Now()},
		config:   config, streamARNs: map[string]string{},
	}
	r.SetCallInterval(config.CallInterval)
	r.ctx, r.cancelCalls = context.WithCancelCause(context.Background())
	loadContext, stopLoad := context.WithCancel(r.ctx)
	r.stopLoad = stopLoad
	defer r.cancelCallsAfter(ctx)()
	for _, table := range []string{accountsTable, paymentsTable} {
		result, err := r.executeCall(r.newCall("CreateTable"), r.encodeCreateTable(table, &config), delivery{})
		if err != nil {
			r.Close()
			return nil, err
		}
		r.streamARNs[table] = result.body.TableDescription.LatestStreamARN
	}
	r.loadStart = r.getElapsedTime()
	r.startConsumers(liveConsumer)
	if config.FollowsFeed {
		r.feed = [][]StreamRecord{}
		r.consumers.Go(r.readFeed)
	}
	for index := range config.ClientCount + config.NodeCount {
		r.clients.Go(func() { newClient(r, index).sendCalls(loadContext) })
	}
	return r, nil
}

func (r *Run) cancelCallsAfter(ctx context.Context) (stop func() bool) {
	return context.AfterFunc(ctx, func() { r.cancelCalls(context.Cause(ctx)) })
}

func (r *Run) startConsumers(name string) {
	for table := range r.streamARNs {
		r.consumers.Go((&consumer{run: r, name: name, table: table}).readStream)
	}
}

// SetCallInterval replaces Config.CallInterval, from each client's next call on.
func (r *Run) SetCallInterval(interval time.Duration) { r.callInterval.Store(int64(interval)) }

// GetElapsedTime returns the current time on the history's clock.
func (r *Run) GetElapsedTime() time.Duration { return r.getElapsedTime() }

// GetCommitCount returns the number of distinct writes acknowledged so far.
func (r *Run) GetCommitCount() int64 { return r.commitCount.Load() }

// Finish stops the load, retries every open call until it has a result, replays
// a sample of the writes, and reads all tables, indexes and streams. If ctx ends
// first, it returns an incomplete history and an error.
func (r *Run) Finish(ctx context.Context) (*History, error) {
	defer r.Close()
	defer r.cancelCallsAfter(ctx)()
	h := &History{
		Format: formatVersion, Seed: r.seed, StartTime: r.startTime, Deadline: r.config.Deadline,
		HasKindIndex: r.config.HasKindIndex, StreamRetention: r.config.StreamRetention, LoadStart: r.loadStart, LoadEnd: r.getElapsedTime(),
	}
	r.stopLoad()
	r.clients.Wait()
	r.isQuiescent.Store(true)
	r.startConsumers(finalConsumer)
	for index, scan := range h.listFinalScans() {
		segmentCount := 1 + int((r.seed+uint64(index))%maxSegmentCount)
		for segment := range segmentCount {
			r.consumers.Go(func() error { return r.scanSegment(&scan, segment, segmentCount) })
		}
	}
	err := r.consumers.Wait()
	r.openAttempts.Wait()
	h.Attempts, h.Feed, h.IsComplete = r.attempts, r.feed, err == nil
	return h, err
}

// Close cancels all calls and waits for the run's goroutines.
func (r *Run) Close() {
	r.cancelCalls(nil)
	r.clients.Wait()
	_ = r.consumers.Wait() // Finish reports this error
	r.openAttempts.Wait()
}

func (h *History) listFinalScans() (scans []Scan) {
	for _, table := range []string{accountsTable, paymentsTable} {
		for _, index := range append(h.listIndexes(table), "") {
			scans = append(scans, Scan{Table: table, Index: index})
		}
	}
	return scans
}

// maxSegmentCount bounds the segments of a final scan. The seed selects their count.
const maxSegmentCount = 3

func (r *recorder) scanSegment(scan *Scan, segment, segmentCount int) error {
	body := r.encodeScan(scan)
	if segmentCount > 1 {
		body["Segment"], body["TotalSegments"] = segment, segmentCount
	}
	for pageIndex := 0; ; pageIndex++ {
		call := r.newCall("Scan")
		call.Scan = scan
		result, err := r.executeCall(call, body, delivery{firstNode: pageIndex})
		if err != nil || !result.HasMore {
			return err
		}
		body["ExclusiveStartKey"] = result.body.LastEvaluatedKey
	}
}
