package client

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	maxSizeCallCount int           = 32
	sizeCallTimeout  time.Duration = time.Second
	sizeRetryDelay   time.Duration = 250 * time.Millisecond
)

// EstimateSize implements kv.Store. It asks one replica of each range that keyRange overlaps.
func (c *Client) EstimateSize(ctx context.Context, keyRange kv.Range) (int64, error) {
	topology, err := c.getTopology(ctx)
	if err != nil {
		return 0, err
	}
	var totalSize atomic.Int64
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxSizeCallCount)
	for !keyRange.IsEmpty() {
		span := keyRange.Intersect(topology.GetBounds(topology.FindRange(keyRange.Begin)))
		keyRange.Begin = span.End
		calls.Go(func() error {
			size, err := c.estimateSpan(ctx, topology, span)
			totalSize.Add(size)
			return err
		})
	}
	err = calls.Wait()
	return totalSize.Load(), err
}

// estimateSpan asks the replicas of span, which is within one range of topology, nearest first.
func (c *Client) estimateSpan(ctx context.Context, topology *wire.Topology, span kv.Range) (int64, error) {
	var replicas []*wire.Node
	for _, id := range topology.Ranges[topology.FindRange(span.Begin)].Replicas {
		if node := topology.FindNode(id); !node.IsDown {
			replicas = append(replicas, node)
		}
	}
	slices.SortStableFunc(replicas, func(a, b *wire.Node) int {
		return cmp.Compare(c.location.GetDistance(a), c.location.GetDistance(b))
	})
	for _, node := range replicas {
		at, err := c.GetRecentReadVersion(ctx)
		if err != nil {
			return 0, err
		}
		callContext, cancel := context.WithTimeout(ctx, sizeCallTimeout)
		size, err := wire.EstimateSize.Call(callContext, c.bulkTransport, node.Address, wire.SizeRequest{Version: at.Version, Span: span})
		cancel()
		if err == nil {
			return size, nil
		}
	}
	c.locator.ReportStaleTopology()
	if !wait.Sleep(ctx, sizeRetryDelay) {
		return 0, wrapUnavailable(ctx.Err())
	}
	return c.EstimateSize(ctx, span) // The range may have been split since.
}
