package archive_test

import (
	"encoding/binary"
	"testing"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Each second has three files, so most merged files end inside a second.
func TestBoundarySeparatesTheWritesOfEverySecond(t *testing.T) {
	const filesPerSecond, secondCount = 3, 20
	h := buildHistory(t, 0, snapshotTime, 3)
	firstVersion, stampedKeys := h.chain.Version, kv.PrefixRange([]byte{1})
	for i := range filesPerSecond * secondCount {
		file := archive.LogFile{
			ChainID: h.chain.ID, After: h.chain.Version, Until: h.chain.Version + 1,
			Second:  archive.Second(snapshotTime + i/filesPerSecond),
			EndTime: archive.Second(snapshotTime + (i+1)/filesPerSecond),
		}
		var delta archive.Delta
		delta.AddMutation(new(kv.Set(binary.BigEndian.AppendUint64([]byte{1}, uint64(file.Until)), nil)))
		if i%2 == 0 {
			delta.AddMutation(new(kv.ClearRange(stampedKeys)))
		}
		_, err := delta.Write(t.Context(), h.location, file)
		requireNoError(t, err)
		h.chain.Version, h.chain.LatestTime = file.Until, file.EndTime
	}
	getVersion := func(key []byte) kv.Version { return kv.Version(binary.BigEndian.Uint64(key[1:])) }
	for _, stage := range []string{"before", "after"} {
		for i := range secondCount + 1 {
			point := archive.Point{Chain: h.chain, Time: archive.Second(snapshotTime + i)}
			view, err := archive.OpenView(t.Context(), h.location, point)
			requireNoError(t, err)
			actual, err := view.FindBoundary(t.Context(), stampedKeys, getVersion)
			actual = max(actual, firstVersion) // No earlier version has a stamped key, so each is a boundary too.
			if expected := firstVersion + kv.Version(filesPerSecond*i); actual != expected || err != nil {
				t.Errorf("second %d %s the merges: boundary %d, error %v; expected %d", i, stage, actual, err, expected)
			}
			highest, err := view.FindHighestBoundary(t.Context(), stampedKeys, getVersion)
			if highest != actual || err != nil { // Every later version has a stamped key.
				t.Errorf("second %d %s the merges: highest boundary %d, error %v; expected %d", i, stage, highest, err, actual)
			}
		}
		h.mergeInAnyOrder(t)
	}
}
