package storage

import (
	"context"
	"fmt"
	"runtime"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/platform/processors"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/storage/replica"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
)

const (
	methodDigest rpc.JSONMethod[digestRequest, pageDigest] = 96
	// methodOutvote tells a replica that a majority of the replicas has other rows in a span.
	methodOutvote rpc.JSONMethod[kv.Range, struct{}] = 99
	// methodConfirm tells a replica that all replicas have the same rows in a span.
	methodConfirm rpc.JSONMethod[kv.Range, struct{}] = 100

	// A node computes digests on 1 / digestThreadDivisor of its threads.
	digestThreadDivisor = 2
	// A digest yields its thread after each rowsPerYield, which take about 100 µs.
	rowsPerYield = 512
)

type digestRequest struct {
	Version kv.Version
	Span    kv.Range
	// ByteLimit ends the page after the row that brings pageDigest.ByteCount to it.
	ByteLimit int64
}

// pageDigest describes the rows from the start of the requested span up to End.
type pageDigest struct {
	End []byte
	rowDigest
	// IsCopied means that some of the keys are in appliedState.copied, so the rows may repeat a fault of their source.
	IsCopied bool `json:",omitempty"`
}

// rowDigest is equal for equal rows.
type rowDigest struct {
	// ByteCount is the size of the keys and values.
	RowCount, ByteCount int64
	HashSum             uint64
}

func (d *rowDigest) addRow(key, value []byte) {
	d.RowCount++
	d.ByteCount += int64(len(key) + len(value))
	d.HashSum += xxh3.HashSeed(key, xxh3.Hash(value))
}

// spanCall reads span at version, on a goroutine that may block.
type spanCall struct {
	version kv.Version
	span    kv.Range
	read    func(*engine.DB, *snapshot) error
	// done receives the error once read has returned.
	done chan error
}

func (s *Storage) runSpanCall(ctx context.Context, call spanCall) error {
	call.done = make(chan error, 1)
	if err := sendWithinLifetime(ctx, s.spanCalls, call); err != nil {
		return err
	}
	return <-call.done
}

func (s *Storage) handleDigest(ctx context.Context, request digestRequest) (digest pageDigest, err error) {
	err = s.runSpanCall(ctx, spanCall{version: request.Version, span: request.Span, read: func(_ *engine.DB, at *snapshot) error {
		return computeDigest(at, request, &digest)
	}})
	return digest, err
}

func (s *Storage) handleOutvote(ctx context.Context, span kv.Range) (struct{}, error) {
	return struct{}{}, sendWithinLifetime(ctx, s.outvotedSpans, span)
}

func (s *Storage) handleConfirm(ctx context.Context, span kv.Range) (struct{}, error) {
	return struct{}{}, sendWithinLifetime(ctx, s.confirmedSpans, span)
}

func (a *applier) recordConfirmed(span kv.Range) {
	a.copied, a.isSnapshotStale = a.copied.SubtractSpans(spanset.Set{span}), true
}

// recordOutvoted takes keys on which a majority of the replicas differs from this one, and leaves them to the copier.
func (a *applier) recordOutvoted(span kv.Range) {
	a.role.config.Logger.Error("the other replicas have outvoted this one, so the keys are copied again from them; check the disk and the memory", "keys", formatSpan(span))
	a.role.metrics.outvotedSpans.Inc()
	a.role.outvotedSpanCount.Add(1)
	a.applyEvent(replica.Outvote, spanset.Set{span})
	a.flusher.requestFlush(0)
}

// sendWithinLifetime fails if channel has no receiver while a version stays readable.
func sendWithinLifetime[T any](ctx context.Context, channel chan<- T, value T) error {
	ctx, cancel := context.WithTimeout(ctx, kv.TransactionLifetime)
	defer cancel()
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return errSourceBusy
	}
}

// startDigestWorkers serves each spanCall until ctx ends.
func (a *applier) startDigestWorkers(ctx context.Context, r *reader) {
	for range max(1, processors.CountCores()/digestThreadDivisor) {
		a.workers.Go(func() {
			for {
				select {
				case call := <-a.role.spanCalls:
					r.waitForVersion(call.version)
					call.done <- a.serveSpanCall(call)
				case <-ctx.Done():
					return
				}
			}
		})
	}
}

func (a *applier) serveSpanCall(call spanCall) error {
	at, refusal := a.history.acquireSnapshot(call.version)
	if at == nil {
		return fmt.Errorf("a call at version %d was refused with read status %d", call.version, refusal)
	}
	defer at.releaseReference()
	if call.span.IsEmpty() || !at.readable.ContainsRange(call.span) {
		return fmt.Errorf("the node lacks keys from %s at version %d", formatSpan(call.span), call.version)
	}
	return call.read(a.database, at)
}

func computeDigest(at *snapshot, request digestRequest, digest *pageDigest) error {
	var iterator engine.Iterator
	iterator.Open(at.rows.WithPebbleReads())
	defer iterator.Close()
	digest.End = request.Span.End
	for iterator.StartScan(request.Span, false); iterator.ReadRow(); {
		digest.addRow(iterator.Key, iterator.Value)
		if digest.ByteCount >= request.ByteLimit {
			digest.End = kv.KeyAfter(iterator.Key)
			break
		}
		if digest.RowCount%rowsPerYield == 0 {
			runtime.Gosched()
		}
	}
	digest.IsCopied = len(at.copied.GetOverlapping(kv.Range{Begin: request.Span.Begin, End: digest.End})) > 0
	return iterator.GetError()
}
