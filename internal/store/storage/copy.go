package storage

import (
	"context"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/peerhealth"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	// A page is small enough that writing it delays the next step by about a millisecond.
	pageBytes          = 256 << 10
	pageRows           = 4096
	copyBytesPerSecond = 32 << 20
	// Unless the range lacks a replica, the node's own writes count towards that
	// rate, down to minCopyBytesPerSecond. While they exceed the copy, pages are smaller.
	minCopyBytesPerSecond = 6 << 20
	smallPageBytes        = 64 << 10
	pageRetryInterval     = 25 * time.Millisecond
	// Copying pauses at maxCopyBacklogPercent, before admission control sheds commits.
	maxCopyBacklogPercent = 35
	// copyFlushDelay lets the ranges that finish close together share a flush.
	copyFlushDelay = time.Second
	// minScatteredRangeCount copies between two flushes are those of a new table, whose
	// load stays on a few nodes until they are flushed.
	minScatteredRangeCount = 8
)

// copier fills the missing spans from other replicas, one page at a time. A page
// is an ordinary scan at the version that this node had applied when it asked.
// Writing its rows and then repeating the mutations applied since gives the
// current state, so no snapshot is pinned and a copy resumes after any failure.
type copier struct {
	// fetched receives exactly one page for each fetch.
	fetched    chan page
	isFetching bool
	// requested holds the keys of the fetch in progress. It is nil if the page must be discarded.
	requested      spanset.Set
	laterMutations []kv.Mutation
	// appliedBytes counts the mutations since the last fetch started, with the given byteLimit.
	appliedBytes, byteLimit int
	// cursor rotates over the missing ranges, so that none waits for a large or unavailable one.
	cursor  []byte
	sources *peerhealth.Tracker
	// unflushedRangeCount counts the copies that have finished since the last flush started.
	unflushedRangeCount int
}

type page struct {
	kv.RangeResult
	sourceAddress string
	err           error
}

func newCopier() copier {
	return copier{fetched: make(chan page, 1), sources: &peerhealth.Tracker{}}
}

func (c *copier) recordMutations(mutations []kv.Mutation) {
	for i := 0; c.requested != nil && i < len(mutations); i++ {
		c.laterMutations = c.requested.AppendClipped(c.laterMutations, &mutations[i])
	}
}

// discardPageIn invalidates a fetch of lost keys, whose mutations no longer arrive.
func (c *copier) discardPageIn(lost spanset.Set) {
	if c.requested != nil && len(lost.GetOverlapping(c.requested[0])) > 0 {
		c.requested = nil
	}
}

func (a *applier) startPageFetch(ctx context.Context) {
	c := &a.copier
	if len(a.missing) == 0 || c.isFetching || a.flusher.backlogPercent >= maxCopyBacklogPercent {
		return
	}
	missing := a.missing.SubtractSpans(a.deferred)
	if len(missing) == 0 {
		return
	}
	if missing.SearchKey(c.cursor) == len(missing) {
		c.cursor = nil
	}
	span := missing[missing.SearchKey(c.cursor)].Intersect(kv.Range{Begin: c.cursor, End: kv.MaxKey})
	topology := a.getNewestTopology(a.topology)
	index := topology.FindRange(span.Begin)
	span = span.Intersect(topology.GetBounds(index))
	c.cursor = span.End
	source := a.choosePeer(topology, topology.Ranges[index].Replicas, []wire.NodeID{a.config.ID}, c.sources)
	if source == nil {
		return
	}
	c.isFetching, c.requested = true, spanset.Set{span}
	appliedBytes := c.appliedBytes
	if lacksReplica(topology, index) {
		appliedBytes = 0
	}
	if c.appliedBytes = 0; appliedBytes > c.byteLimit {
		c.byteLimit = smallPageBytes
	} else {
		c.byteLimit = pageBytes
	}
	scan := wire.ReadOperation{Version: a.version, IsScan: true, RangeRead: kv.RangeRead{Range: span, RowLimit: pageRows, ByteLimit: c.byteLimit}}
	a.workers.Go(func() {
		startTime := time.Now()
		result, err := callScan(ctx, a.config.Client, source, wire.MethodRead, &scan)
		byteCount := 0
		for _, row := range result.Rows {
			byteCount += len(row.Key) + len(row.Value)
		}
		a.metrics.copiedBytes.Add(float64(byteCount))
		if err != nil {
			wait.Sleep(ctx, pageRetryInterval)
		} else {
			duration := min(time.Duration(byteCount+appliedBytes)*(time.Second/copyBytesPerSecond), time.Duration(byteCount)*(time.Second/minCopyBytesPerSecond))
			wait.Sleep(ctx, duration-time.Since(startTime))
		}
		c.fetched <- page{result, source.Address, err}
	})
}

func (a *applier) applyPage(fetched page) {
	c := &a.copier
	copied, laterMutations := c.requested, c.laterMutations
	c.isFetching, c.requested, c.laterMutations = false, nil, nil
	if fetched.err != nil {
		c.sources.RecordFailure(fetched.sourceAddress)
		return
	}
	c.sources.ForgetFailure(fetched.sourceAddress)
	if copied == nil {
		return
	}
	if fetched.More {
		copied = spanset.Set{{Begin: copied[0].Begin, End: kv.KeyAfter(fetched.Rows[len(fetched.Rows)-1].Key)}}
	}
	mutations := make([]kv.Mutation, 0, len(fetched.Rows))
	for _, row := range fetched.Rows {
		mutations = append(mutations, kv.Set(row.Key, row.Value))
	}
	for i := range laterMutations {
		mutations = copied.AppendClipped(mutations, &laterMutations[i])
	}
	a.writeMutations(mutations)
	a.setMissing(a.missing.SubtractSpans(copied))
	if !fetched.More {
		c.unflushedRangeCount++
	}
	switch {
	case fetched.More || !a.needsEarlyFlush(copied[0].Begin):
	case len(a.missing) == 0:
		a.flusher.requestFlush(0)
	default:
		a.flusher.requestFlush(copyFlushDelay)
	}
	a.startFlushIfFull()
}

// needsEarlyFlush reports whether the copied range that contains key should not
// wait for the periodic flush. A flush of any size adds a level-0 sublevel, and a
// few of those make Pebble rewrite its whole base level.
func (a *applier) needsEarlyFlush(key []byte) bool {
	if !a.database.GetStats().HasCostlyCompactions || (len(a.missing) == 0 && a.copier.unflushedRangeCount >= minScatteredRangeCount) {
		return true
	}
	topology := a.getNewestTopology(a.topology)
	return lacksReplica(topology, topology.FindRange(key))
}

func lacksReplica(topology *wire.Topology, rangeIndex int) bool {
	replicas := topology.Ranges[rangeIndex].Replicas
	return len(replicas) < topology.ReplicationFactor ||
		slices.ContainsFunc(replicas, func(id wire.NodeID) bool { return topology.FindNode(id).IsDown })
}
