package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

const (
	jobsPerNode = 4
	// A job reads at least a block of each run, so more jobs than maxJobCount would mostly read the same blocks.
	maxJobCount = 256
	// A plan thins out the sample until it has fewer than maxSampledKeyCount keys.
	maxSampledKeyCount = 64 * maxJobCount
	resultPollInterval = 100 * time.Millisecond
)

// Merger does one node's share of the merges of all sorts.
type Merger struct {
	*jobs.Pool[mergeJob]
	store  kv.Store
	limits limits
}

// NewMerger returns a Merger. It starts no goroutine; see Run.
func NewMerger(store kv.Store, logger *slog.Logger) *Merger {
	m := &Merger{store: store, limits: defaultLimits}
	m.Pool = jobs.NewPool(jobs.Config[mergeJob]{
		Store: store, Prefix: keys.MergeJobPrefix(), Concurrency: jobsPerNode, Logger: logger.With("job", "merge"), Work: m.runJob,
		Fail: func(ctx context.Context, lease *jobs.Lease[mergeJob], cause error) error {
			return finishJob(ctx, lease, mergeResult{Failure: cause.Error()})
		},
	})
	return m
}

// mergeJob merges one key range of one group of runs.
type mergeJob struct {
	TableID uint32
	Level   uint8
	Ordinal int
	// The group is every GroupCount-th run of the previous level, from the one at Group.
	Group, GroupCount int
	// OutputRunID is 0 in the last level, which writes the table's own rows.
	OutputRunID uint64 `json:",omitempty"`
	// Done counts the rows before Remaining.
	Remaining kv.Range
	Done      mergeResult
}

// mergeResult is what a job has done. It is stored.
type mergeResult struct {
	InputRowCount, OutputRowCount, ItemCount int64
	DuplicateKey                             []byte `json:",omitempty"`
	Failure                                  string `json:",omitempty"`
}

// Merge returns once the rows of a table's Sorters, which must have finished, are under their
// own keys. Equal rows count once, and two different items give a *DuplicateKeyError. It calls
// report whenever the count of the merged items has risen. A later call, on any node, resumes it.
func (m *Merger) Merge(ctx context.Context, tableID uint32, report func(itemCount int64) error) error {
	sort, reportedCount := Sort{m.store, tableID}, int64(0)
	for {
		current, total, finishedCount, err := sort.readResults(ctx)
		switch {
		case err != nil:
		case current.IsLast && total.ItemCount > reportedCount:
			reportedCount, err = total.ItemCount, report(total.ItemCount)
		case finishedCount < current.JobCount:
			wait.Sleep(ctx, resultPollInterval)
		case total.InputRowCount != current.InputRowCount:
			err = fmt.Errorf("%w: the sorted runs have %d rows, expected %d", corruption.ErrCorrupt, total.InputRowCount, current.InputRowCount)
		case current.IsLast:
			return nil
		default:
			err = m.startLevel(ctx, sort, level{
				Number: current.Number + 1, InputRowCount: total.OutputRowCount, ByteCount: current.ByteCount, StartVersion: current.StartVersion,
			})
		}
		if err != nil {
			return err
		}
	}
}

// readResults sums the results of the current level's finished jobs, or returns the failure of one.
func (s Sort) readResults(ctx context.Context) (current level, total mergeResult, finishedCount int, err error) {
	var results []*mergeResult
	err = jobs.RunTransaction(ctx, s.Store, kv.PriorityCleanup, func(transaction *kv.Transaction) (err error) {
		current, err = s.readLevel(ctx, transaction)
		if err == nil {
			results, err = metadata.ReadValues[mergeResult](ctx, transaction, kv.RangeRead{Range: kv.PrefixRange(keys.MergeResultPrefix(s.TableID, current.Number))})
		}
		return err
	})
	for _, result := range results {
		total.InputRowCount += result.InputRowCount
		total.OutputRowCount += result.OutputRowCount
		total.ItemCount += result.ItemCount
		if result.DuplicateKey != nil {
			err = &DuplicateKeyError{result.DuplicateKey}
		} else if result.Failure != "" {
			err = errors.New(result.Failure)
		}
	}
	return current, total, len(results), err
}

// startLevel completes next, and queues its jobs.
func (m *Merger) startLevel(ctx context.Context, sort Sort, next level) error {
	runs, runError := jobs.ListResults[run](ctx, m.store, keys.RunListPrefix(sort.TableID, next.Number-1))
	sampledKeys, sampleError := sort.readSample(ctx)
	if err := errors.Join(runError, sampleError); err != nil {
		return err
	}
	for _, input := range runs {
		next.InputRowCount, next.ByteCount = next.InputRowCount+input.RowCount, next.ByteCount+input.ByteCount
	}
	groupCount := (len(runs) + m.limits.maxRunCount - 1) / m.limits.maxRunCount
	jobCount := int(min(next.ByteCount/int64(m.limits.jobBytes), maxJobCount))
	keyRanges := jobs.DivideRange(kv.Range{End: kv.MaxKey}, sampledKeys, max(1, jobCount/max(1, groupCount)))
	next.JobCount, next.IsLast = groupCount*len(keyRanges), groupCount <= 1
	if !next.IsLast {
		SplitPrefixes(ctx, m.store, next.ByteCount, keys.RunBlockPrefix(sort.TableID, next.Number))
	}
	defer m.RequestPoll()
	return jobs.RunTransaction(ctx, m.store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		err := sort.newFence(next.Number-1)(ctx, transaction)
		for group := range groupCount {
			job := mergeJob{TableID: sort.TableID, Level: next.Number, Group: group, GroupCount: groupCount}
			if !next.IsLast {
				job.OutputRunID = 1 + math.MaxUint64/uint64(groupCount)*uint64(group)
				err = errors.Join(err, sort.listRun(transaction, next.Number, run{ID: job.OutputRunID}))
			}
			for i, keyRange := range keyRanges {
				job.Ordinal, job.Remaining = group*len(keyRanges)+i, keyRange
				err = errors.Join(err, jobs.Add(transaction, keys.AppendOrdinals(keys.MergeJobPrefix(), int(job.TableID), int(job.Level), job.Ordinal), job))
			}
		}
		if next.Number > 1 {
			transaction.Write(kv.ClearRange(kv.PrefixRange(keys.RunBlockPrefix(sort.TableID, next.Number-2))))
		}
		return errors.Join(err, metadata.WriteValue(transaction, keys.SortLevel(sort.TableID), next))
	})
}

// readSample returns ascending keys with about as many bytes of rows between any two neighbours.
func (s Sort) readSample(ctx context.Context) (sampledKeys [][]byte, err error) {
	prefix, rowCount, stride := keys.SampledKeyPrefix(s.TableID), 0, 1
	err = jobs.VisitRows(ctx, s.Store, prefix, func(stored kv.Row) error {
		if rowCount%stride == 0 {
			sampledKeys = append(sampledKeys, bytes.Clone(stored.Key[len(prefix):]))
		}
		rowCount++
		if len(sampledKeys) == maxSampledKeyCount {
			for i := range maxSampledKeyCount / 2 {
				sampledKeys[i] = sampledKeys[2*i]
			}
			sampledKeys, stride = sampledKeys[:maxSampledKeyCount/2], 2*stride
		}
		return nil
	})
	return sampledKeys, err
}

func (m *Merger) runJob(ctx context.Context, lease *jobs.Lease[mergeJob]) error {
	result, err := m.mergeRange(ctx, lease)
	if duplicate, isDuplicate := errors.AsType[*DuplicateKeyError](err); isDuplicate {
		result.DuplicateKey = duplicate.Key
	} else if errors.Is(err, kv.ErrRangesReverted) {
		result.Failure = err.Error()
	} else if err != nil {
		return err
	}
	return finishJob(ctx, lease, result)
}

func finishJob(ctx context.Context, lease *jobs.Lease[mergeJob], result mergeResult) error {
	key := keys.AppendOrdinals(keys.MergeResultPrefix(lease.State.TableID, lease.State.Level), lease.State.Ordinal)
	return lease.Finish(ctx, func(transaction *kv.Transaction) error { return metadata.WriteValue(transaction, key, result) })
}

// rowWriter is a *Writer or a *runWriter.
type rowWriter interface {
	AddRow(key, value []byte) error
	Flush() error
	Close()
}

// mergeRange does the rest of a job. Its checkpoints depend only on the rows, so every
// attempt ends its blocks at the same keys.
func (m *Merger) mergeRange(ctx context.Context, lease *jobs.Lease[mergeJob]) (mergeResult, error) {
	job, sort := lease.State, Sort{m.store, lease.State.TableID}
	runs, err := jobs.ListResults[run](ctx, m.store, keys.RunListPrefix(job.TableID, job.Level-1))
	if err != nil {
		return job.Done, err
	}
	var group []run
	for i := job.Group; i < len(runs); i += job.GroupCount {
		group = append(group, runs[i])
	}
	var writer rowWriter
	if job.OutputRunID == 0 {
		writer = NewWriter(ctx, m.store, sort.newFence(job.Level))
	} else {
		writer = sort.newRunWriter(ctx, job.Level, job.OutputRunID)
	}
	defer writer.Close()
	var filter duplicateFilter
	unsavedByteCount := 0
	err = sort.mergeRuns(ctx, job.Level-1, group, job.Remaining, func(key, value []byte) error {
		isRepeated, err := filter.isRepeated(key, value)
		if !isRepeated && unsavedByteCount >= m.limits.runBytes {
			job.Remaining.Begin, unsavedByteCount, err = key, 0, writer.Flush()
			if err == nil {
				err = lease.Save(ctx, job, nil)
			}
		}
		job.Done.InputRowCount++
		if isRepeated || err != nil {
			return err
		}
		if keys.GetItemTableID(key) != 0 {
			job.Done.ItemCount++
		}
		job.Done.OutputRowCount++
		unsavedByteCount += len(key) + len(value)
		return writer.AddRow(key, value)
	})
	if err != nil {
		return job.Done, err
	}
	return job.Done, writer.Flush()
}
