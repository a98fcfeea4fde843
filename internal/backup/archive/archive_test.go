package archive_test

import (
	"bytes"
	"encoding/hex"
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
		_, err := delta.Write(t.Context(), h.location, archive.LogFile{ChainID: "chain", After: kv.Version(second) << 30, Until: kv.Version(second+1) << 30, Second: archive.Second(second)})
		requireNoError(t, err)
		h.states = append(h.states, state)
	}
	// The snapshot begins at second 2, and each page is from a random second up to snapshotTime.
	var files []archive.File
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
		files = append(files, flushed...)
	}
	requireNoError(t, archive.WriteSnapshot(t.Context(), h.location, "chain", archive.Snapshot{Time: snapshotTime, Begin: 2 << 30}, files))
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
	view, err := archive.OpenView(t.Context(), h.location, archive.Point{Chain: h.chain, Time: snapshotTime})
	requireNoError(t, err)
	expected, err := scanView(t, &archive.View{Location: h.location, Base: view.Base}, allKeys)
	requireNoError(t, err)
	lookup := archive.NewLookup(h.location, view.Base)
	for range 400 {
		key := drawKey(h.random)
		value, isPresent := expected[string(key)]
		if values, err := lookup.GetValues(t.Context(), [][]byte{key}); err != nil || string(values[0]) != value || (values[0] != nil) != isPresent {
			t.Fatalf("key %q: error %v, or a value that differs from the scan's", key, err)
		}
	}
}

// The files of format version 1. Every later release must read them.
const (
	pinnedLogName = "logs/c/00000000/0000000000000009-0000000000000005-1700000000"
	pinnedLog     = "28b52ffd000071000000016101310201620132010163003c6c6f67732f632f30303030303030302f303030303030303030303030303030392d" +
		"303030303030303030303030303030352d3137303030303030303001177817eb94816ce5750163016201630000004db4c84c5241251fc0016c616d696e612d6261636b7570"
	pinnedSnapshotName = "snapshots/c/001700000000-0000000000000005"
	pinnedSnapshot     = "lamina-backup 1 a97265453f238e5f\n" + `[{"Name":"ranges/c/0000000000000005/R","Size":70,"Keys":{"Begin":"eg==","End":"ew=="}}]`
	pinnedCheckpoint   = "lamina-backup 1 71cd00d4f8d33c41\n" + `{"ID":"c","Source":"s","FirstTime":1700000000,"LatestTime":1700000001,"Version":9}`
)

func TestFormatIsPinned(t *testing.T) {
	ctx, location := t.Context(), blob.NewDirectory(vfs.NewMem(), "/backup")
	chain := archive.Chain{ID: "c", Source: "s", FirstTime: 1700000000, LatestTime: 1700000001, Version: 9}
	var delta archive.Delta
	for _, mutation := range []kv.Mutation{kv.Set([]byte("a"), []byte("1")), kv.Set([]byte("b"), []byte("2")), kv.ClearRange(kv.PrefixRange([]byte("b"))), kv.Clear([]byte("c"))} {
		delta.AddMutation(&mutation)
	}
	_, err := delta.Write(ctx, location, archive.LogFile{ChainID: "c", After: 5, Until: 9, Second: 1700000000})
	base := []archive.File{{Name: "ranges/c/0000000000000005/R", Size: 70, Keys: kv.PrefixRange([]byte("z"))}}
	requireNoError(t, errors.Join(err, archive.WriteCheckpoint(ctx, location, chain), archive.WriteSnapshot(ctx, location, "c", archive.Snapshot{Time: 1700000000, Begin: 5}, base)))
	logContent, err := hex.DecodeString(pinnedLog)
	requireNoError(t, err)
	for name, expected := range map[string]string{pinnedLogName: string(logContent), pinnedSnapshotName: pinnedSnapshot, "checkpoints/c": pinnedCheckpoint} {
		if actual, err := blob.Read(ctx, location, name, 0, 0); err != nil || string(actual) != expected {
			t.Errorf("%s has %q (%[2]x), error %v; expected %q", name, actual, err, expected)
		}
	}

	view, err := archive.OpenView(ctx, location, archive.Point{Chain: chain, Time: chain.LatestTime})
	requireNoError(t, err)
	for ignoresRangeClears, expected := range map[bool]map[string]string{false: {"a": "1"}, true: {"a": "1", "b": "2"}} {
		view.IgnoresRangeClears = ignoresRangeClears
		if actual, err := scanView(t, view, kv.Range{End: []byte("y")}); err != nil || !maps.Equal(actual, expected) {
			t.Errorf("with IgnoresRangeClears %v the rows are %v, error %v; expected %v", ignoresRangeClears, actual, err, expected)
		}
	}
}
