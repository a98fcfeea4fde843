package bulk

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// limits holds the sizes of a sort, which tests make small.
type limits struct {
	// runBytes bounds the memory of a Sorter, and the rows that a merge writes between two checkpoints.
	runBytes int
	// A merge reads at most maxRunCount runs, and holds a block of each.
	maxRunCount int
	// One key is sampled for each sampleBytes of rows, and a level has a job for each jobBytes.
	sampleBytes, jobBytes int
}

// With these, 64 GB of rows take one merge, and 64 TB two.
var defaultLimits = limits{runBytes: 64 << 20, maxRunCount: 1024, sampleBytes: 1 << 20, jobBytes: 16 << 20}

// maxSampledKeySize keeps the jobs of a level within one transaction.
const maxSampledKeySize = 256

// Sort is the sort of one table's rows.
type Sort struct {
	Store   kv.Store
	TableID uint32
}

// level is the stored state of a Sort, and the fence of its writes.
type level struct {
	// Number is 0 while Sorters add runs. The jobs of any other level read the runs of the one before.
	Number   uint8
	JobCount int `json:",omitempty"`
	// InputRowCount is what those jobs must read in all.
	InputRowCount int64 `json:",omitempty"`
	// ByteCount is the size of the rows of level 0.
	ByteCount int64 `json:",omitempty"`
	IsLast    bool  `json:",omitempty"`
	// StartVersion is the read version of StartSort.
	StartVersion kv.Version `json:",omitempty"`
}

// run is the stored description of a sorted run. The counts are set only in level 0.
type run struct {
	ID                  uint64
	RowCount, ByteCount int64 `json:",omitempty"`
}

// StartSort begins the sort of a table's rows, in place of any earlier one.
func StartSort(transaction *kv.Transaction, tableID uint32) error {
	ClearSort(transaction, tableID)
	return metadata.WriteValue(transaction, keys.SortLevel(tableID), level{StartVersion: transaction.At.Version})
}

// ClearSort deletes the runs and jobs of a table's sort, and aborts its writes.
func ClearSort(transaction *kv.Transaction, tableID uint32) {
	for _, prefix := range keys.ListLoadPrefixes(tableID) {
		transaction.Write(kv.ClearRange(kv.PrefixRange(prefix)))
	}
}

// HasSort reports whether a table's sort has started and was not cleared.
func HasSort(ctx context.Context, transaction *kv.Transaction, tableID uint32) (bool, error) {
	current, err := metadata.ReadValue[level](ctx, transaction, keys.SortLevel(tableID))
	return current != nil, err
}

// readLevel returns jobs.ErrLeaseLost if s was cleared.
func (s Sort) readLevel(ctx context.Context, transaction *kv.Transaction) (level, error) {
	current, err := metadata.ReadValue[level](ctx, transaction, keys.SortLevel(s.TableID))
	if current == nil {
		return level{}, cmp.Or(err, jobs.ErrLeaseLost)
	}
	return *current, nil
}

// newFence returns the Fence of a level's writes. The next level deletes the runs that they derive from.
// A sort that `lamina accept-outdated` may have brought back writes nothing, since its table may be in use.
func (s Sort) newFence(levelNumber uint8) Fence {
	return func(ctx context.Context, transaction *kv.Transaction) error {
		current, err := s.readLevel(ctx, transaction)
		if err != nil || current.Number != levelNumber {
			return cmp.Or(err, jobs.ErrLeaseLost)
		}
		return kv.CheckNoReversion(ctx, transaction, current.StartVersion)
	}
}

func (s Sort) getRunPrefix(levelNumber uint8, runID uint64) []byte {
	return binary.BigEndian.AppendUint64(keys.RunBlockPrefix(s.TableID, levelNumber), runID)
}

func (s Sort) listRun(transaction *kv.Transaction, levelNumber uint8, listed run) error {
	return metadata.WriteValue(transaction, binary.BigEndian.AppendUint64(keys.RunListPrefix(s.TableID, levelNumber), listed.ID), listed)
}

// Sorter adds one job's rows to a Sort. It is not safe for concurrent use.
type Sorter struct {
	ctx    context.Context
	sort   Sort
	limits limits
	buffer rowBuffer
	pacer  pacer
	// These are stored or taken since the last Flush.
	runs        []run
	sampledKeys [][]byte
}

// NewSorter returns a Sorter for s, which must not be merging yet.
func (s Sort) NewSorter(ctx context.Context) *Sorter {
	return &Sorter{ctx: ctx, sort: s, limits: defaultLimits, pacer: pacer{ctx: ctx}}
}

// IsFull reports whether the next AddRows stores a run, so that Flush costs nothing more.
func (s *Sorter) IsFull() bool { return s.buffer.byteCount >= s.limits.runBytes }

// AddRows copies rows, which are in any order.
func (s *Sorter) AddRows(rows Rows) (err error) {
	if s.IsFull() {
		err = s.storeRun()
	}
	s.buffer.addRows(rows)
	s.pacer.chargeCost(len(rows) * bufferedByteCost)
	return err
}

// Flush stores the rows since the last call. They are part of the Sort once the writes of
// listRuns have committed, which belong in the job's checkpoint.
func (s *Sorter) Flush() (listRuns func(*kv.Transaction) error, err error) {
	err = s.storeRun()
	runs, sampledKeys := s.runs, s.sampledKeys
	s.runs, s.sampledKeys = nil, nil
	return func(transaction *kv.Transaction) error {
		err := s.sort.newFence(0)(s.ctx, transaction)
		for _, key := range sampledKeys {
			transaction.Write(kv.Set(key, []byte{}).WithoutConflict())
		}
		for _, stored := range runs {
			err = errors.Join(err, s.sort.listRun(transaction, 0, stored))
		}
		return err
	}, err
}

func (s *Sorter) storeRun() error {
	buffer := &s.buffer
	defer buffer.reset()
	if len(buffer.entries) == 0 {
		return nil
	}
	buffer.sortEntries(&s.pacer, buffer.entries, 0)
	// The id is random, so runs spread over the store, and two attempts of a job never share one.
	stored, nextSampleOffset := run{ID: rand.Uint64()}, rand.N(int64(s.limits.sampleBytes))
	writer := s.sort.newRunWriter(s.ctx, 0, stored.ID)
	defer writer.Close()
	var filter duplicateFilter
	for _, entry := range buffer.entries {
		key, value := buffer.getRow(entry)
		isRepeated, err := filter.isRepeated(key, value)
		if !isRepeated {
			stored.RowCount, stored.ByteCount = stored.RowCount+1, stored.ByteCount+int64(len(key)+len(value))
			err = writer.AddRow(key, value)
		}
		if err != nil {
			return err
		}
		if stored.ByteCount > nextSampleOffset {
			nextSampleOffset += int64(s.limits.sampleBytes)
			s.sampledKeys = append(s.sampledKeys, append(keys.SampledKeyPrefix(s.sort.TableID), key[:min(len(key), maxSampledKeySize)]...))
		}
	}
	s.runs = append(s.runs, stored)
	return writer.Flush()
}
