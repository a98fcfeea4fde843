package archive_test

import (
	"context"
	"maps"
	"testing"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/kv"
)

func skipPacing(context.Context, int) error { return nil }

func (h *history) readLog(t *testing.T) (log archive.Log) {
	inspector := archive.Inspector{
		Location: h.location, Damage: archive.Damage{}, ShouldRead: func(archive.File) bool { return false },
		VisitLog: func(_ context.Context, visited archive.Log) error {
			log = visited
			return nil
		},
	}
	report, err := inspector.InspectChain(t.Context(), h.chain, []archive.Snapshot{h.snapshot}, 0)
	if err != nil || report.NewestDamage != nil {
		t.Fatalf("InspectChain returned %+v and the error %v", report, err)
	}
	return log
}

// mergeInAnyOrder finishes one random merge at a time, while the others stay pending.
func (h *history) mergeInAnyOrder(t *testing.T) {
	for pending := h.readLog(t).PlanMerges(nil); len(pending) > 0; {
		h.random.Shuffle(len(pending), func(i, j int) { pending[i], pending[j] = pending[j], pending[i] })
		_, err := pending[0].Write(t.Context(), h.location, skipPacing)
		requireNoError(t, err)
		log := h.readLog(t)
		requireNoError(t, archive.DeleteFiles(t.Context(), h.location, log.ListReplacedFiles()))
		pending = append(pending[1:], log.PlanMerges(pending[1:])...)
	}
}

func TestMergedFilesRestoreEverySecond(t *testing.T) {
	// After the snapshot's start these are one file of level 2, two of level 1 and three of level 0.
	const secondCount, expectedFileCount = 2 + 256 + 2*16 + 3, 2 + 1 + 2 + 3
	for seed := range uint64(3) {
		h := buildHistory(t, seed, secondCount, 100)
		// These views were opened on files that the merges delete.
		var views []*archive.View
		var expected []map[string]string
		for i := range 4 {
			point := archive.Point{Chain: h.chain, Time: archive.Second(20 + h.random.IntN(secondCount-20))}
			openView := func() *archive.View {
				view, err := archive.OpenView(t.Context(), h.location, point)
				requireNoError(t, err)
				view.MaxMergeWidth, view.IgnoresRangeClears = secondCount, i%2 == 0
				return view
			}
			rows, err := scanView(t, openView(), allKeys)
			requireNoError(t, err)
			views, expected = append(views, openView()), append(expected, rows)
		}
		h.mergeInAnyOrder(t)
		if files, err := h.location.List(t.Context(), "logs/"); err != nil || len(files) != expectedFileCount {
			t.Fatalf("seed %d: the log is %v, error %v; expected %d files", seed, files, err, expectedFileCount)
		}
		h.requireEverySecond(t, seed)
		for i, view := range views {
			if actual, err := scanView(t, view, allKeys); err != nil || !maps.Equal(actual, expected[i]) || len(view.ListBypassedDamage()) > 0 {
				t.Errorf("seed %d: view %d has %d rows, the error %v and the damage %v; expected its %d earlier rows", seed, i, len(actual), err, view.ListBypassedDamage(), len(expected[i]))
			}
		}
	}
}

// A large second has several files.
func TestMergeKeepsARangeClearFromALaterFileOfTheSameSecond(t *testing.T) {
	h := buildHistory(t, 0, snapshotTime, 3)
	var merge archive.Merge
	for _, mutation := range []kv.Mutation{kv.Set([]byte("cleared"), []byte("a")), kv.ClearRange(allKeys), kv.Set([]byte("kept"), []byte("b"))} {
		file := archive.LogFile{ChainID: h.chain.ID, After: h.chain.Version, Until: h.chain.Version + 1, Second: snapshotTime, EndTime: snapshotTime}
		var delta archive.Delta
		delta.AddMutation(&mutation)
		size, err := delta.Write(t.Context(), h.location, file)
		requireNoError(t, err)
		file.Size, h.chain.Version = size, file.Until
		merge.Inputs = append(merge.Inputs, file)
	}
	_, err := merge.Write(t.Context(), h.location, skipPacing)
	requireNoError(t, err)
	h.chain.LatestTime++
	if rows, err := h.readState(t, snapshotTime+1, allKeys); err != nil || !maps.Equal(rows, map[string]string{"kept": "b"}) {
		t.Errorf("the rows are %v, error %v; expected only the one that follows the range clear", rows, err)
	}
}

// An older snapshot needs the part that precedes the merged file.
func TestFileThatStartsBeforeAMergedFileIsNotReplaced(t *testing.T) {
	h := buildHistory(t, 0, 2+16, 3)
	h.mergeInAnyOrder(t)
	_, err := new(archive.Delta).Write(t.Context(), h.location, archive.LogFile{ChainID: h.chain.ID, After: h.snapshot.Begin - 1, Until: h.snapshot.Begin + 1, Second: 1, EndTime: 2})
	requireNoError(t, err)
	if names := h.readLog(t).ListReplacedFiles(); len(names) > 0 {
		t.Errorf("the replaced files are %v, expected none", names)
	}
}
