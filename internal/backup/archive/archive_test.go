package archive_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

var allKeys = kv.Range{End: kv.MaxKey}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// history is a random chain with one log file for each second, and its states by second.
type history struct {
	location blob.Location
	chain    archive.Chain
	states   []map[string]string
	random   *rand.Rand
	snapshot archive.Snapshot
	base     []archive.File
}

const snapshotTime = 5

func drawKey(random *rand.Rand) []byte { return fmt.Appendf(nil, "key-number-%03d", random.IntN(200)) }

func buildHistory(t *testing.T, seed uint64, secondCount, maxValueSize int) *history {
	h := &history{location: blob.NewDirectory(vfs.NewMem(), "/backup"), random: rand.New(rand.NewPCG(seed, 0)), states: []map[string]string{{}}}
	h.chain = archive.Chain{ID: "chain", FirstTime: snapshotTime, LatestTime: archive.Second(secondCount), Version: kv.Version(secondCount) << 30}
	for second := range secondCount {
		state, delta := maps.Clone(h.states[second]), archive.Delta{}
		for range h.random.IntN(60) {
			mutation := kv.Set(drawKey(h.random), bytes.Repeat([]byte{byte(h.random.Uint32())}, h.random.IntN(maxValueSize)))
			switch choice := h.random.IntN(40); {
			case choice == 0:
				cleared := kv.Range{Begin: mutation.Key, End: drawKey(h.random)}
				mutation = kv.ClearRange(cleared)
				maps.DeleteFunc(state, func(key, _ string) bool { return cleared.Contains([]byte(key)) })
			case choice < 8:
				mutation = kv.Clear(mutation.Key)
				delete(state, string(mutation.Key))
			default:
				state[string(mutation.Key)] = string(mutation.Value)
			}
			delta.AddMutation(&mutation)
		}
		_, err := delta.Write(t.Context(), h.location, archive.LogFile{ChainID: "chain", After: kv.Version(second) << 30, Until: kv.Version(second+1) << 30, Second: archive.Second(second), EndTime: archive.Second(second + 1)})
		requireNoError(t, err)
		h.states = append(h.states, state)
	}
	// The snapshot begins at second 2, and each page is from a random second up to snapshotTime.
	writer := archive.NewWriter(h.location, archive.GetRangePrefix("chain", 2<<30))
	for page := range 4 {
		state := h.states[2+h.random.IntN(snapshotTime-1)]
		for number := range 50 {
			key := fmt.Sprintf("key-number-%03d", 50*page+number)
			if value, isPresent := state[key]; isPresent {
				writer.AddRow([]byte(key), []byte(value))
			}
		}
		flushed, err := writer.Flush(t.Context())
		requireNoError(t, err)
		h.base = append(h.base, flushed...)
	}
	h.snapshot = archive.Snapshot{Time: snapshotTime, Begin: 2 << 30, Version: snapshotTime << 30}
	requireNoError(t, archive.WriteSnapshot(t.Context(), h.location, "chain", h.snapshot, h.base))
	return h
}

func scanView(t *testing.T, view *archive.View, keyRange kv.Range) (map[string]string, error) {
	rows := map[string]string{}
	var previous []byte
	return rows, view.Scan(t.Context(), keyRange, func(key, value []byte) error {
		if bytes.Compare(previous, key) >= 0 {
			t.Errorf("key %q follows %q", key, previous)
		}
		previous, rows[string(key)] = key, string(value)
		return nil
	})
}

func (h *history) readState(t *testing.T, second int, keyRange kv.Range) (map[string]string, error) {
	view, err := archive.OpenView(t.Context(), h.location, archive.Point{Chain: h.chain, Time: archive.Second(second)})
	if err != nil {
		return nil, err
	}
	view.Scratch, view.ScratchPrefix, view.MaxMergeWidth = h.location, "scratch/", 2+h.random.IntN(12)
	return scanView(t, view, keyRange)
}

func TestViewEqualsModelAtEverySecond(t *testing.T) {
	for seed := range uint64(12) {
		h := buildHistory(t, seed, 20, []int{3, 20_000}[seed%2])
		// A replaced writer leaves a file that leads nowhere.
		_, err := new(archive.Delta).Write(t.Context(), h.location, archive.LogFile{ChainID: "chain", After: 7 << 30, Until: 7<<30 + 1, Second: 7})
		requireNoError(t, err)
		h.requireEverySecond(t, seed)
	}
}

func (h *history) requireEverySecond(t *testing.T, seed uint64) {
	t.Helper()
	for second := snapshotTime; second < len(h.states); second++ {
		keyRange := []kv.Range{allKeys, {Begin: drawKey(h.random), End: drawKey(h.random)}}[second%2]
		expected := maps.Clone(h.states[second])
		maps.DeleteFunc(expected, func(key, _ string) bool { return !keyRange.Contains([]byte(key)) })
		if actual, err := h.readState(t, second, keyRange); err != nil || !maps.Equal(actual, expected) {
			t.Fatalf("seed %d, second %d: %d rows and error %v; expected %d rows with the model's values", seed, second, len(actual), err, len(expected))
		}
	}
	if files, err := h.location.List(t.Context(), "scratch/"); err != nil || len(files) > 0 {
		t.Fatalf("seed %d: the scans left %v, error %v", seed, files, err)
	}
}

func TestEveryDamageIsDetected(t *testing.T) {
	h, ctx := buildHistory(t, 1, 8, 50), t.Context()
	files, err := h.location.List(ctx, "")
	requireNoError(t, err)
	// The snapshot does not need the first two log files.
	for i, file := range files[2:] {
		original, err := blob.Read(ctx, h.location, file.Name, 0, 0)
		requireNoError(t, err)
		other, err := blob.Read(ctx, h.location, files[i+1].Name, 0, 0)
		requireNoError(t, err)
		damaged := [][]byte{nil, {}, other, original[:len(original)/2], original[:len(original)-1], original[1:]}
		for offset := 0; offset < len(original); offset += 1 + len(original)/40 {
			flipped := bytes.Clone(original)
			flipped[offset] ^= 4
			damaged = append(damaged, flipped)
		}
		for index, content := range damaged {
			if content == nil {
				requireNoError(t, h.location.Delete(ctx, file.Name))
			} else {
				requireNoError(t, h.location.Write(ctx, file.Name, bytes.Clone(content))) // under -race, vfs.MemFS garbles its input
			}
			if _, err := h.readState(t, 8, allKeys); !errors.Is(err, archive.ErrDamaged) || (content != nil && !strings.Contains(err.Error(), file.Name)) {
				t.Fatalf("damage %d of %s gave %v, expected ErrDamaged with the file's name", index, file.Name, err)
			}
		}
		requireNoError(t, h.location.Write(ctx, file.Name, original))
	}
}

func TestLookupFindsEveryRow(t *testing.T) {
	h := buildHistory(t, 3, 8, 20_000)
	expected, err := scanView(t, archive.NewFileView(h.location, h.base), allKeys)
	requireNoError(t, err)
	lookup := archive.NewLookup(h.location, h.base)
	for range 400 {
		key := drawKey(h.random)
		value, isPresent := expected[string(key)]
		if values, err := lookup.GetValues(t.Context(), [][]byte{key}); err != nil || string(values[0]) != value || (values[0] != nil) != isPresent {
			t.Fatalf("key %q: error %v, or a value that differs from the scan's", key, err)
		}
	}
}

// A fetch then either delivers its error or only closes its queue, at random.
func TestCancelledScanIsNoSuccess(t *testing.T) {
	h := buildHistory(t, 0, snapshotTime, 3)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 100 {
		if err := archive.NewFileView(h.location, h.base).Scan(ctx, allKeys, func(_, _ []byte) error { return nil }); !errors.Is(err, context.Canceled) {
			t.Fatalf("the scan returned %v, expected context.Canceled", err)
		}
	}
}

func TestTruncatedSnapshotFileIsDetectedWithoutARead(t *testing.T) {
	h := buildHistory(t, 0, snapshotTime, 3)
	requireNoError(t, h.location.Write(t.Context(), h.base[0].Name, []byte("x")))
	if _, err := archive.OpenView(t.Context(), h.location, archive.Point{Chain: h.chain, Time: snapshotTime}); !errors.Is(err, archive.ErrDamaged) {
		t.Errorf("OpenView returned %v, expected ErrDamaged", err)
	}
}
