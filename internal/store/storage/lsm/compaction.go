package lsm

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/wait"
)

// CompactionCategory marks the creation of a compaction's output.
const CompactionCategory vfs.DiskWriteCategory = "compaction"

const compactionRetryDelay = 5 * time.Second

func (t *Tree) runCompactions(ctx context.Context) {
	builder := &tableBuilder{tree: t, category: CompactionCategory, writtenBytes: &t.CompactedBytes}
	for ctx.Err() == nil {
		hasWorked, err := t.runCompactionStep(ctx, builder)
		if t.IsCompactionFailing.Store(err != nil); err != nil && ctx.Err() == nil {
			if t.options.OnBackgroundError(err); errors.Is(err, ErrCommitFailed) {
				return
			}
			wait.Sleep(ctx, compactionRetryDelay)
		} else if !hasWorked {
			select {
			case <-t.flushed:
			case <-ctx.Done():
			}
		}
	}
}

// runCompactionStep writes at most one table. Freeing space comes first, then the
// merge of the newest runs, so a long merge of old runs delays neither.
func (t *Tree) runCompactionStep(ctx context.Context, builder *tableBuilder) (hasWorked bool, err error) {
	t.commitLock <- struct{}{}
	base := t.AcquireRuns()
	t.clearedDuringStep = nil
	<-t.commitLock
	defer base.ReleaseReference()
	if index, bounds, isFound := findWastefulTable(base.runs); isFound {
		return true, t.moveEntries(ctx, builder, base.runs, index, interval{index, index + 1}, bounds)
	}
	if inputs, isFound := chooseMerge(base.runs); isFound {
		return true, t.commitRuns(nil, func(runs []run) ([]run, error) {
			return slices.Insert(runs, inputs.begin, run{InputCount: inputs.end - inputs.begin}), nil
		})
	}
	for index, output := range slices.Backward(base.runs) {
		if output.InputCount > 0 {
			return true, t.moveEntries(ctx, builder, base.runs, index, interval{index + 1, index + 1 + output.InputCount}, allKeys)
		}
	}
	return false, nil
}

// moveEntries replaces the first entries of inputs within bounds by a table in the run at outputIndex.
func (t *Tree) moveEntries(ctx context.Context, builder *tableBuilder, runs []run, outputIndex int, inputs interval, bounds kv.Range) error {
	builder.older = runs[:outputIndex]
	builder.startInput(nil, runs[inputs.begin:inputs.end], bounds)
	written, err := builder.writeTable(ctx)
	if err != nil {
		return err
	}
	if !builder.isFinished {
		bounds.End = written[0].End
	}
	return t.commitRuns(written, func(runs []run) ([]run, error) {
		added, err := written.subtractSpans(t.clearedDuringStep)
		for i := inputs.begin; i < inputs.end && err == nil; i++ {
			runs[i].Extents, err = runs[i].Extents.subtractSpans(spanset.Set{bounds})
		}
		if output := &runs[outputIndex]; len(added) > 0 {
			index := output.Extents.searchKey(added[0].Begin)
			output.Extents = slices.Concat(output.Extents[:index], added, output.Extents[index:])
		}
		return removeEmptyRuns(runs), err
	})
}

// removeEmptyRuns also ends each merge that has no input left.
func removeEmptyRuns(runs []run) (remaining []run) {
	isEmpty := func(r run) bool { return len(r.Extents) == 0 }
	for len(runs) > 0 {
		first, end := runs[0], 1+runs[0].InputCount
		inputs := slices.DeleteFunc(runs[1:end], isEmpty)
		if first.InputCount = len(inputs); first.InputCount > 0 || !isEmpty(first) {
			remaining = append(append(remaining, first), inputs...)
		}
		runs = runs[end:]
	}
	return remaining
}
