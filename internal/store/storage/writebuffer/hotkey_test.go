package writebuffer

import (
	"fmt"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// writeHotKey returns the view after each of stepCount steps, which set the key "hot" writesPerStep times.
func writeHotKey(stepCount, writesPerStep int) (buffer *Buffer, views []View) {
	buffer = &Buffer{}
	for step := range stepCount {
		var mutations []kv.Mutation
		for index := range writesPerStep {
			mutations = append(mutations, kv.Set([]byte("hot"), fmt.Append(nil, step, index)), kv.Set(fmt.Append(nil, step, index), make([]byte, 300)))
		}
		buffer.AddMutations(mutations)
		views = append(views, buffer.NewView())
	}
	return buffer, views
}

func TestOldViewVisitsOneEntryOfAHotKeyForEachLaterStep(t *testing.T) {
	const stepCount, writesPerStep = 5, 100
	buffer, views := writeHotKey(stepCount, writesPerStep)
	key := []byte("hot")
	for step, view := range views {
		if write, _ := view.FindWrite(key); string(write.Value) != fmt.Sprint(step, writesPerStep-1) {
			t.Errorf("the view after step %d has the value %q", step, write.Value)
		}
	}
	_, leaf := buffer.lockLeaf(newKeyPrefix(key), key)
	index := buffer.searchNode(leaf, newKeyPrefix(key), key).index
	entryCount := 0
	for offset := leaf.offsets[index]; offset != 0; offset = buffer.getEntry(offset).getPreviousOffset() {
		entryCount++
	}
	if entryCount != stepCount {
		t.Errorf("the key's chain has %d entries, expected %d", entryCount, stepCount)
	}
}

// BenchmarkReadOfAHotKey reads at a version of one second ago, at 75,000 writes a second.
func BenchmarkReadOfAHotKey(b *testing.B) {
	_, views := writeHotKey(250, 300)
	for b.Loop() {
		views[0].FindWrite([]byte("hot"))
	}
}
