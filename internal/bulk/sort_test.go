package bulk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

const testTableID = 7

// testLimits gives a few megabytes of rows three levels, with checkpoints in their jobs.
var testLimits = limits{runBytes: 300 << 10, maxRunCount: 3, sampleBytes: 10 << 10, jobBytes: 700 << 10}

func commit(t *testing.T, store kv.Store, body func(*kv.Transaction) error) {
	t.Helper()
	if err := kv.RunTransaction(t.Context(), store, kv.PriorityDefault, body); err != nil {
		t.Fatal(err)
	}
}

// startTestSort adds each of parts through its own Sorter.
func startTestSort(t *testing.T, store kv.Store, parts ...[]kv.Row) {
	commit(t, store, func(transaction *kv.Transaction) error { return StartSort(transaction, testTableID) })
	for _, part := range parts {
		sorter := Sort{store, testTableID}.NewSorter(t.Context())
		sorter.limits = testLimits
		for _, row := range part {
			if err := sorter.AddRows(Rows{}.Append(row.Key, row.Value)); err != nil {
				t.Fatal(err)
			}
		}
		listRuns, err := sorter.Flush()
		if err != nil {
			t.Fatal(err)
		}
		commit(t, store, listRuns)
	}
}

// mergeOnNewNode runs a node until its Merge returns.
func mergeOnNewNode(ctx context.Context, store kv.Store) (itemCount int64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	merger := NewMerger(store, slog.New(slog.DiscardHandler))
	merger.limits = testLimits
	running.Go(func() { merger.Run(ctx) })
	err = merger.Merge(ctx, testTableID, func(count int64) error {
		itemCount = count
		return nil
	})
	return itemCount, err
}

// generateRows returns items whose keys have long common prefixes and final zeros, and often repeat.
func generateRows(seed byte) (rows []kv.Row, valuesByKey map[string][]byte) {
	source := rand.NewChaCha8([32]byte{seed})
	random, valuesByKey := rand.New(source), map[string][]byte{}
	for range 6000 {
		key := keys.ItemPrefix(testTableID)
		for range random.IntN(30) {
			key = append(key, byte(random.IntN(2)))
		}
		if valuesByKey[string(key)] == nil {
			valuesByKey[string(key)] = make([]byte, random.IntN(1500))
			_, _ = source.Read(valuesByKey[string(key)])
		}
		rows = append(rows, kv.Row{Key: key, Value: valuesByKey[string(key)]})
	}
	return rows, valuesByKey
}

// Nodes crash after a few commits, whose delayed ones arrive while the next node works.
func TestSortWritesEachRowOnceThroughCrashes(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		for seed := range byte(3) {
			synctest.Test(t, func(t *testing.T) {
				model := teststore.NewModel(t)
				rows, expected := generateRows(seed)
				startTestSort(t, model, rows[:10], nil, rows[10:])
				var commitCount atomic.Uint64
				itemCount, err := int64(0), kv.ErrUnavailable
				for nodeCount := 0; err != nil && nodeCount < 200; nodeCount++ {
					ctx, crash := context.WithCancel(t.Context())
					store := kvtest.NewFaultStore(model)
					store.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault {
						faults := []kvtest.Fault{kvtest.UnknownCommitted, kvtest.UnknownNotCommitted, kvtest.UnknownDelayed, kvtest.Overloaded}
						draw := rand.New(rand.NewPCG(uint64(seed), commitCount.Add(1))).IntN(30)
						if draw < len(faults) {
							return faults[draw]
						} else if draw == len(faults) {
							crash()
						}
						return kvtest.NoFault
					})
					itemCount, err = mergeOnNewNode(ctx, store)
					crash()
					time.AfterFunc(time.Second, func() { store.CommitDelayed(t.Context()) })
				}
				commit(t, model, func(transaction *kv.Transaction) error {
					ClearSort(transaction, testTableID)
					return nil
				})
				time.Sleep(2 * time.Second)
				actual := map[string][]byte{}
				for _, row := range model.ListRows(kv.Range{End: kv.MaxKey}) {
					actual[string(row.Key)] = row.Value
				}
				if err != nil || itemCount != int64(len(expected)) || !maps.EqualFunc(actual, expected, bytes.Equal) {
					t.Errorf("seed %d: error %v, %d items reported and %d rows stored; expected %d equal rows", seed, err, itemCount, len(actual), len(expected))
				}
			})
		}
	})
}

func TestMergeNoticesDifferentItemsAndLostBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model, key := kvtest.NewModel(), keys.ItemPrefix(testTableID)
		startTestSort(t, model, []kv.Row{{Key: key, Value: []byte("a")}}, []kv.Row{{Key: key, Value: []byte("b")}})
		_, err := mergeOnNewNode(t.Context(), model)
		if duplicate, ok := errors.AsType[*DuplicateKeyError](err); !ok || !bytes.Equal(duplicate.Key, key) {
			t.Errorf("two values of one key gave %v, expected a *DuplicateKeyError", err)
		}

		startTestSort(t, model, []kv.Row{{Key: key}})
		commit(t, model, func(transaction *kv.Transaction) error {
			transaction.Write(kv.ClearRange(kv.PrefixRange(keys.RunBlockPrefix(testTableID, 0))))
			return nil
		})
		if _, err := mergeOnNewNode(t.Context(), model); !errors.Is(err, corruption.ErrCorrupt) {
			t.Errorf("a lost block gave %v, expected ErrCorrupt", err)
		}
	})
}

func TestWritesOfAnEarlierLevelAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		startTestSort(t, model)
		writer := Sort{model, testTableID}.newRunWriter(t.Context(), 0, 1)
		defer writer.Close()
		_, err := mergeOnNewNode(t.Context(), model)
		if lateError := cmp.Or(writer.AddRow([]byte("key"), nil), writer.Flush()); err != nil || !errors.Is(lateError, jobs.ErrLeaseLost) {
			t.Errorf("the merge gave %v and the late write %v, expected nil and ErrLeaseLost", err, lateError)
		}
	})
}

// A cluster restore keeps its own progress in a class between those that it writes.
// Live tables and indexes can lie between those of a load.
func TestWriterIngestsFilesThatSpanOneOwner(t *testing.T) {
	const rowsPerOwner = 1000
	for name, prefixes := range map[string]struct{ first, between, second []byte }{
		"classes": {[]byte{1}, []byte{2}, []byte{3}},
		"tables":  {keys.ItemPrefix(256), keys.ItemPrefix(129), keys.ItemPrefix(257)},
		"indexes": {keys.IndexPrefix(256), keys.IndexPrefix(129), keys.IndexPrefix(257)},
		"chunks":  {keys.ChunkPrefix(128), keys.ChunkPrefix(256), keys.ChunkPrefix(384)},
	} {
		model := kvtest.NewCapableModel()
		commit(t, model, func(transaction *kv.Transaction) error { return metadata.WriteValue(transaction, prefixes.between, 0) })
		store := kvtest.NewFaultStore(model)
		var fileCount atomic.Int32
		store.SetCommitHook(func(_ context.Context, request *kv.CommitRequest) kvtest.Fault {
			if request.Mutations[0].Kind == kv.KindIngest {
				fileCount.Add(1)
			}
			return kvtest.NoFault
		})
		writer := NewWriter(t.Context(), store, func(context.Context, *kv.Transaction) error { return nil })
		for _, prefix := range [][]byte{prefixes.first, prefixes.second} {
			for i := range uint16(rowsPerOwner) {
				_ = writer.AddRow(binary.BigEndian.AppendUint16(prefix, i), make([]byte, 500)) // Flush repeats the error.
			}
		}
		err := writer.Flush()
		writer.Close()
		if rowCount := len(model.ListRows(kv.Range{End: kv.MaxKey})); err != nil || rowCount != 2*rowsPerOwner+1 || fileCount.Load() < 2 {
			t.Errorf("%s: error %v, %d rows and %d files; expected %d rows and a file for each owner", name, err, rowCount, fileCount.Load(), 2*rowsPerOwner+1)
		}
	}
}

// A node that was paused would otherwise queue the jobs of a finished level again.
func TestLevelStartsOnlyOnce(t *testing.T) {
	model := kvtest.NewModel()
	startTestSort(t, model)
	merger := NewMerger(model, slog.New(slog.DiscardHandler))
	for _, expected := range []error{nil, jobs.ErrLeaseLost} {
		if err := merger.startLevel(t.Context(), Sort{model, testTableID}, level{Number: 1}); !errors.Is(err, expected) {
			t.Errorf("startLevel returned %v, expected %v", err, expected)
		}
	}
}
