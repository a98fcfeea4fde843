package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	// methodChecksum takes one scan, as wire.MethodRead does. Its ReadRows result
	// has one row: the last key scanned, and the checksum of the full result.
	methodChecksum rpc.Method = 96

	comparisonConcurrency = 8
	// comparisonTimeout is how long the replicas of one page may fail to answer.
	comparisonTimeout       = 15 * time.Second
	comparisonRetryInterval = 100 * time.Millisecond
)

// Mismatch is a span of keys on which replicas differ at one version.
type Mismatch struct {
	kv.Range
	Version kv.Version
	// Groups holds the names of the replicas, with those that agree together.
	Groups [][]string
}

// String shows only a prefix of each key, which is too short to hold item data.
func (m Mismatch) String() string {
	return fmt.Sprintf("replicas %v differ between key prefixes %.6x and %.6x at version %d", m.Groups, m.Begin, m.End, m.Version)
}

// summarizeScan turns the response to one scan into that of methodChecksum.
func summarizeScan(response []byte) []byte {
	result, _, err := wire.DecodeReadResult(response)
	if err != nil || result.Status != wire.ReadRows {
		return response
	}
	var lastKey []byte
	if len(result.Rows) > 0 {
		lastKey = result.Rows[len(result.Rows)-1].Key
	}
	checksum := xxh3.Hash128(response).Bytes()
	return wire.AppendReadRowsEnd(wire.AppendReadRow(wire.AppendReadStatus(nil, wire.ReadRows), lastKey, checksum[:]), result.More)
}

type comparison struct {
	client     *rpc.Client
	locator    *locator.Locator
	getVersion func(context.Context) (kv.Version, error)

	mu         sync.Mutex
	mismatches []Mismatch
}

// CompareReplicas compares all replicas of every key by checksum. It reads each
// page at one fresh version from getVersion, so writes and range moves may
// continue. It fails if a replica stays unreadable.
func CompareReplicas(ctx context.Context, client *rpc.Client, l *locator.Locator, getVersion func(context.Context) (kv.Version, error)) ([]Mismatch, error) {
	for l.GetTopology().Epoch == 0 {
		if _, err := getVersion(ctx); err != nil {
			return nil, err
		}
		wait.Sleep(ctx, locator.RetryInterval)
	}
	c, topology := &comparison{client: client, locator: l, getVersion: getVersion}, l.GetTopology()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(comparisonConcurrency)
	for index := range topology.Ranges {
		group.Go(func() error { return c.compareSpan(ctx, topology.GetBounds(index)) })
	}
	err := group.Wait()
	slices.SortFunc(c.mismatches, func(a, b Mismatch) int { return slices.Compare(a.Begin, b.Begin) })
	return c.mismatches, err
}

func (c *comparison) compareSpan(ctx context.Context, span kv.Range) error {
	for progressTime := time.Now(); !span.IsEmpty(); {
		end, err := c.comparePage(ctx, span)
		if err == nil {
			span.Begin, progressTime = end, time.Now()
		} else if time.Since(progressTime) > comparisonTimeout || !wait.Sleep(ctx, comparisonRetryInterval) {
			return fmt.Errorf("comparing replicas: %w", err)
		}
	}
	return nil
}

// comparePage compares the first page of span, and returns the page's end.
func (c *comparison) comparePage(ctx context.Context, span kv.Range) ([]byte, error) {
	version, err := c.getVersion(ctx)
	if err != nil {
		return nil, err
	}
	topology := c.locator.GetTopology()
	index := topology.FindRange(span.Begin)
	span = span.Intersect(topology.GetBounds(index))
	scan := wire.ReadOperation{Version: version, IsScan: true, RangeRead: kv.RangeRead{Range: span, ByteLimit: wire.MaxScanBytes}}
	replicas := topology.Ranges[index].Replicas
	summaries, failures := make([]kv.RangeResult, len(replicas)), make([]error, len(replicas))
	var calls sync.WaitGroup
	for i, id := range replicas {
		calls.Go(func() {
			summaries[i], failures[i] = callScan(ctx, c.client, topology.FindNode(id), methodChecksum, &scan)
		})
	}
	calls.Wait()
	if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	mismatch := Mismatch{Range: span, Version: version}
	groupIndexes := map[string]int{}
	for i, summary := range summaries {
		lastKey, checksum := summary.Rows[0].Key, string(summary.Rows[0].Value)
		if summary.More {
			mismatch.Range = mismatch.Intersect(kv.Range{End: kv.KeyAfter(lastKey)})
		}
		if _, isKnown := groupIndexes[checksum]; !isKnown {
			groupIndexes[checksum], mismatch.Groups = len(mismatch.Groups), append(mismatch.Groups, nil)
		}
		names := &mismatch.Groups[groupIndexes[checksum]]
		*names = append(*names, topology.FindNode(replicas[i]).Name)
	}
	if len(mismatch.Groups) > 1 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.mismatches = append(c.mismatches, mismatch)
	}
	return mismatch.End, nil
}
