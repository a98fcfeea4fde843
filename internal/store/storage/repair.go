package storage

import (
	"context"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/engine"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	maxQueuedDamage = 16
	// repairRetryInterval spaces the probes for a span that no other replica has.
	repairRetryInterval = time.Second
)

// repairer replaces the keys around a corrupt block, and nothing else. Each damaged span
// goes through these steps, one at a time:
//
//  1. It is reported as incomplete, so placement does not count this replica. Its intact rows stay in use.
//  2. Once other replicas confirm that they have all of it, it is marked as missing.
//  3. Once that mark is flushed, it is dropped from the files, and the copier fills it.
type repairer struct {
	// damaged holds the spans that are not dropped yet.
	damaged spanset.Set
	// finished receives exactly one result for each step in progress.
	finished  chan repairResult
	isBusy    bool
	probeTime time.Time
	// dropping is the span of step 3 in progress, which closes dropDone.
	dropping kv.Range
	dropDone chan struct{}
}

type repairResult struct {
	// confirmed is the result of step 2, and dropped of step 3.
	confirmed, dropped spanset.Set
	err                error
}

// newRepairer treats the missing spans as damaged, because a restart may have come between steps 2 and 3.
func newRepairer(missing spanset.Set) repairer {
	return repairer{damaged: missing, finished: make(chan repairResult, 1)}
}

func (a *applier) recordDamage(damage *engine.DamageError) {
	if !a.repairer.damaged.ContainsRange(damage.Span) {
		a.role.config.Logger.Error("a file is damaged; the affected keys are copied again from other replicas", "error", damage)
		a.role.metrics.damagedSpans.Inc()
		a.repairer.damaged = a.repairer.damaged.AddRanges([]kv.Range{damage.Span})
	}
}

// getIncomplete returns wire.StorageReport.Incomplete.
func (a *applier) getIncomplete() spanset.Set {
	if len(a.repairer.damaged) == 0 {
		return a.flusher.incomplete
	}
	return a.flusher.incomplete.AddRanges(a.repairer.damaged.Intersect(a.owned))
}

func (a *applier) startRepairStep(ctx context.Context) {
	r := &a.repairer
	if len(r.damaged) == 0 || r.isBusy {
		return
	}
	held, busy := a.owned.SubtractSpans(a.missing), a.copier.getBusySpans()
	var unconfirmed spanset.Set
	for _, span := range r.damaged {
		if len(held.GetOverlapping(span)) > 0 {
			unconfirmed = append(unconfirmed, span)
		} else if len(busy.GetOverlapping(span)) > 0 {
			a.flusher.requestFlush(0)
		} else {
			a.startDrop(span)
			return
		}
	}
	if len(unconfirmed) == 0 || time.Since(r.probeTime) < repairRetryInterval {
		return
	}
	r.isBusy, r.probeTime = true, time.Now()
	version, topology := a.version, a.role.getNewestTopology(a.topology)
	a.workers.Go(func() {
		r.finished <- repairResult{confirmed: slices.DeleteFunc(unconfirmed, func(span kv.Range) bool {
			return !a.role.isHeldElsewhere(ctx, topology, version, held.Intersect(spanset.Set{span}))
		})}
	})
}

func (a *applier) startDrop(span kv.Range) {
	r := &a.repairer
	r.isBusy, r.dropping, r.dropDone = true, span, make(chan struct{})
	done := r.dropDone
	a.workers.Go(func() {
		err := a.database.DropSpan(span)
		close(done)
		r.finished <- repairResult{dropped: spanset.Set{span}, err: err}
	})
}

// waitForDrop returns when no drop in progress can remove rows of spans.
func (r *repairer) waitForDrop(spans spanset.Set) {
	if len(spans.GetOverlapping(r.dropping)) > 0 {
		<-r.dropDone
	}
}

// isHeldElsewhere reports whether, for each range of spans, another replica has those keys at version or later.
func (s *Storage) isHeldElsewhere(ctx context.Context, topology *wire.Topology, version kv.Version, spans spanset.Set) bool {
	for _, span := range spans {
		for index := topology.FindRange(span.Begin); !span.IsEmpty(); index++ {
			request := copyRequest{Version: version, Span: span.Intersect(topology.GetBounds(index)), IsProbe: true}
			hasKeys := func(id wire.NodeID) bool {
				if id == s.config.ID || topology.FindNode(id).IsDown {
					return false
				}
				_, err := s.callCopy(ctx, topology.FindNode(id), request)
				return err == nil
			}
			if !slices.ContainsFunc(topology.Ranges[index].Replicas, hasKeys) {
				return false
			}
			span.Begin = request.Span.End
		}
	}
	return true
}

// finishRepairStep takes the value received from repairer.finished.
func (a *applier) finishRepairStep(result repairResult) error {
	r := &a.repairer
	r.isBusy, r.dropping = false, kv.Range{}
	r.damaged = r.damaged.SubtractSpans(result.dropped)
	a.discardRows(result.confirmed.Intersect(a.owned))
	return result.err
}
